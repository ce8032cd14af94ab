package io.flipstore.protocol.net;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;

/** Creates TLS 1.3 contexts from PEM files. Each is a {@code JdkSslContext}. */
public final class TlsFiles {
  private TlsFiles() {}

  /** Creates a context that trusts only {@code caFile} and verifies the server's host name. */
  public static SslContext createClientContext(Path caFile) throws SSLException {
    return buildContext(
        SslContextBuilder.forClient()
            .trustManager(caFile.toFile())
            .endpointIdentificationAlgorithm("HTTPS"));
  }

  /** Creates a context from a certificate chain and an unencrypted PKCS #8 key. */
  public static SslContext createServerContext(Path certificateFile, Path keyFile)
      throws SSLException {
    return buildContext(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()));
  }

  private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
    return builder.sslProvider(SslProvider.JDK).protocols(List.of("TLSv1.3")).build();
  }
}

package io.flipstore.protocol.net;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** Creates Netty's TLS 1.3 contexts. */
public final class TlsFiles {
  private static final String PROTOCOL = "TLSv1.3";

  private TlsFiles() {}

  /** Creates a context that trusts only {@code caFile} and verifies the server's host name. */
  public static SslContext createClientContext(Path caFile) throws SSLException {
    return SslContextBuilder.forClient()
        .trustManager(caFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS")
        .sslProvider(SslProvider.JDK)
        .protocols(PROTOCOL)
        .build();
  }

  /** Creates a context that presents the certificate of {@code context}. */
  public static SslContext createServerContext(SSLContext context) {
    return new JdkSslContext(
        context,
        /* isClient= */ false,
        /* ciphers= */ null,
        IdentityCipherSuiteFilter.INSTANCE,
        ApplicationProtocolConfig.DISABLED,
        ClientAuth.NONE,
        new String[] {PROTOCOL},
        /* startTls= */ false);
  }
}

package io.flipstore.runtime;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The PEM files of the {@code tls} section. Clients need only {@code caFile}. */
public record TlsSettings(Path caFile, @Nullable Path certificateFile, @Nullable Path keyFile) {
  public Path requireCertificateFile() {
    return requireFile(certificateFile, "tls.certificate_file");
  }

  public Path requireKeyFile() {
    return requireFile(keyFile, "tls.key_file");
  }

  /** Creates a context that trusts only the CA, and presents the certificate if there is one. */
  public SSLContext createSslContext() {
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(caFile.toFile());
      if (certificateFile != null) {
        builder.keyManager(certificateFile.toFile(), requireKeyFile().toFile());
      }
      return ((JdkSslContext) builder.build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException("Invalid tls settings: " + Errors.describe(e), e);
    }
  }

  /** Returns the time at which the first of the certificates, the CA's included, expires. */
  public Instant readEarliestExpiry() {
    return Stream.concat(Stream.of(caFile), Stream.ofNullable(certificateFile))
        .flatMap(file -> readCertificates(file).stream())
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Instant::compareTo)
        .orElseThrow(() -> new ConfigurationException(caFile + " contains no certificate"));
  }

  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (IOException | CertificateException e) {
      throw new ConfigurationException(
          "Cannot read certificates from " + file + ": " + Errors.describe(e), e);
    }
  }

  private static Path requireFile(@Nullable Path file, String setting) {
    if (file == null) {
      throw new ConfigurationException(
          "Setting " + setting + " is required to accept TLS connections");
    }
    return file;
  }
}

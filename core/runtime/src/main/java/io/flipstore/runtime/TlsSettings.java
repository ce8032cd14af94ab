package io.flipstore.runtime;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The PEM files of the {@code tls} section. Clients need only {@code caFile}. */
public record TlsSettings(Path caFile, @Nullable Path certificateFile, @Nullable Path keyFile) {
  /** The key store stays in memory. PKCS12 would protect it with 10,000 iterations of PBKDF2. */
  private static final String KEY_STORE_TYPE = "JKS";

  private static final Pattern KEY_BLOCK =
      Pattern.compile(
          "-+BEGIN\\s[^-]*PRIVATE\\s+KEY[^-]*-+[^-]*-+END\\s[^-]*-+", Pattern.CASE_INSENSITIVE);

  /** Group 1 is a block's header and Base64 text, and the remainder precedes its footer. */
  private static final Pattern TEXT_BEFORE_FOOTER =
      Pattern.compile(
          "(-BEGIN\\s[^-]*+-++\\s++[a-z0-9+/=\\r\\n]++)[^-]++(?=-+END)", Pattern.CASE_INSENSITIVE);

  /**
   * The contents of the files at one time.
   *
   * @param identity the key, followed by the certificate chain
   */
  public record Contents(String authorities, String identity) {}

  public Contents readContents() {
    try {
      return new Contents(
          readText(caFile),
          readKeyBlock(requireKeyFile()) + "\n" + readText(requireCertificateFile()));
    } catch (IOException e) {
      throw new ConfigurationException("Invalid tls settings: " + Errors.describe(e), e);
    }
  }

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
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .keyStoreType(KEY_STORE_TYPE)
              .trustManager(caFile.toFile());
      if (certificateFile != null) {
        builder.keyManager(certificateFile.toFile(), requireKeyFile().toFile());
      }
      return ((JdkSslContext) builder.build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException("Invalid tls settings: " + Errors.describe(e), e);
    }
  }

  /**
   * Returns when the first certificate expires on the longest-lived path from the host's
   * certificate to a CA. Other certificates in the files do not count. Without a host's
   * certificate, it returns when the last CA expires.
   */
  public Instant readEarliestExpiry() {
    List<X509Certificate> authorities = readRequiredCertificates(caFile);
    if (certificateFile == null) {
      return authorities.stream().map(TlsSettings::getExpiry).max(Instant::compareTo).orElseThrow();
    }
    List<X509Certificate> chain = readRequiredCertificates(certificateFile);
    return findPathExpiry(chain.getFirst(), chain.subList(1, chain.size()), authorities)
        .orElse(getExpiry(chain.getFirst()));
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

  /** Returns empty if no path through {@code intermediates} leads to one of {@code authorities}. */
  private static Optional<Instant> findPathExpiry(
      X509Certificate certificate,
      List<X509Certificate> intermediates,
      List<X509Certificate> authorities) {
    Stream<Instant> direct =
        authorities.stream()
            .filter(issuer -> isIssuedBy(certificate, issuer))
            .map(TlsSettings::getExpiry);
    Stream<Instant> indirect =
        intermediates.stream()
            .filter(issuer -> isIssuedBy(certificate, issuer))
            .flatMap(issuer ->
                findPathExpiry(
                    issuer,
                    intermediates.stream().filter(other -> !other.equals(issuer)).toList(),
                    authorities)
                    .stream());
    return Stream.concat(direct, indirect)
        .max(Instant::compareTo)
        .map(issuerExpiry -> Collections.min(List.of(issuerExpiry, getExpiry(certificate))));
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false; // Successive CAs often have the same name.
    }
  }

  /** Omits any certificate in {@code file}, which would precede the chain in the identity. */
  private static String readKeyBlock(Path file) throws IOException {
    Matcher block = KEY_BLOCK.matcher(readText(file));
    if (!block.find()) {
      throw new IOException(file + " contains no unencrypted PKCS #8 key in PEM format");
    }
    return block.group();
  }

  /**
   * Omits text between a PEM block's Base64 and its footer, such as a trailing space. Netty ignores
   * that text, but ZooKeeper would ignore the block. Text outside the blocks may have any encoding.
   */
  private static String readText(Path file) throws IOException {
    return TEXT_BEFORE_FOOTER
        .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
        .replaceAll("$1\n");
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static List<X509Certificate> readRequiredCertificates(Path file) {
    List<X509Certificate> certificates = readCertificates(file);
    if (certificates.isEmpty()) {
      throw new ConfigurationException(file + " contains no certificate");
    }
    return certificates;
  }

  private static Path requireFile(@Nullable Path file, String setting) {
    if (file == null) {
      throw new ConfigurationException(
          "Setting " + setting + " is required to accept TLS connections");
    }
    return file;
  }
}

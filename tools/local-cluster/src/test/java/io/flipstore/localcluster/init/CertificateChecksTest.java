package io.flipstore.localcluster.init;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.TlsSettings;
import io.flipstore.runtime.WatchedFiles;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CertificateChecksTest {
  private static final String HOST = "node.example.test";

  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @TempDir private Path directory;

  @Test
  void expiryIsThatOfThePathInUse() throws Exception {
    KeyPair root = generateKeys();
    KeyPair intermediate = generateKeys();
    KeyPair previousRoot = generateKeys();
    Path caFile =
        Files.writeString(
            directory.resolve("ca.pem"),
            createPem("root", previousRoot, "root", previousRoot, -1)
                + createPem("root", root, "root", root, -1) // Before its renewal.
                + createPem("root", root, "root", root, 300));
    String host = createPem("host", generateKeys(), "intermediate", intermediate, 200);
    Path hostFile = directory.resolve("host.pem");
    TlsSettings settings = new TlsSettings(caFile, hostFile, null);

    Files.writeString(hostFile, host + createPem("intermediate", intermediate, "root", root, 100));
    assertThat(settings.readEarliestExpiry()).isEqualTo(now.plus(Duration.ofDays(100)));
    Files.writeString(hostFile, host + createPem("intermediate", intermediate, "root", root, 400));
    assertThat(settings.readEarliestExpiry()).isEqualTo(now.plus(Duration.ofDays(200)));
    Files.writeString(
        hostFile, host + createPem("intermediate", intermediate, "root", previousRoot, 400));
    assertThat(settings.readEarliestExpiry()).isBefore(now);
    assertThat(new TlsSettings(caFile, null, null).readEarliestExpiry())
        .isEqualTo(now.plus(Duration.ofDays(300)));
  }

  @ParameterizedTest
  @CsvSource({"other.example.test, true", HOST + ", false"})
  void ignoresRenewalThatPeersWouldRefuse(String renewedHost, boolean isClusterMember)
      throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    authority.issueCertificate(HOST, true, directory);
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "tls: {ca_file: ca.pem, certificate_file: host.pem, key_file: host-key.pem}");
    try (NodeContext node = new NodeContext("node", directory, Configuration.load(file), false)) {
      HostCertificate certificate = node.findCertificate().orElseThrow();
      certificate.requireHostName(HOST);
      certificate.requireHostName("never-named.example.test");
      certificate.requireClientAuthentication();
      Semaphore reloads = new Semaphore(0);
      certificate.addReloadListener(reloads::release);

      authority.issueCertificate(renewedHost, isClusterMember, directory);
      assertThat(reloads.tryAcquire(3, TimeUnit.SECONDS)).isFalse();

      authority.issueCertificate("*.example.test", true, directory);
      assertThat(reloads.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void ignoresRenewalUnderACaThatWasNotTrustedAtTheStart(@TempDir Path otherDirectory)
      throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    authority.issueCertificate(HOST, true, directory);
    CertificateAuthority other = new CertificateAuthority(otherDirectory);
    other.createIfMissing();
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "tls: {ca_file: ca.pem, certificate_file: host.pem, key_file: host-key.pem}");
    try (NodeContext node = new NodeContext("node", directory, Configuration.load(file), false)) {
      Semaphore reloads = new Semaphore(0);
      node.findCertificate().orElseThrow().addReloadListener(reloads::release);
      String trustedCa = Files.readString(directory.resolve("ca.pem"));
      other.issueCertificate(HOST, true, directory);
      Files.writeString(
          directory.resolve("ca.pem"), Files.readString(otherDirectory.resolve("ca.pem")));
      assertThat(reloads.tryAcquire(3, TimeUnit.SECONDS)).isFalse();
      Files.writeString(directory.resolve("ca.pem"), trustedCa);
      authority.issueCertificate(HOST, true, directory);
      assertThat(reloads.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void startRefusesCertificateThatClientsWouldRefuse(@TempDir Path otherDirectory)
      throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    authority.issueCertificate("*.example.test", true, directory);
    checkLoadedCertificate(HOST);
    checkLoadedCertificate("127.0.0.1");
    assertThatThrownBy(() -> checkLoadedCertificate("other.test"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("other.test");

    CertificateAuthority other = new CertificateAuthority(otherDirectory);
    other.createIfMissing();
    other.issueCertificate(HOST, true, directory);
    assertThatThrownBy(() -> checkLoadedCertificate(HOST))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("host.pem");
  }

  @Test
  void expiredCertificateIsReplacedOnlyByOneForItsHost() throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    try (NodeContext node = createNodeWithExpiredCertificate()) {
      HostCertificate certificate = node.findCertificate().orElseThrow();
      certificate.checkAcceptance(HOST);
      Semaphore reloads = new Semaphore(0);
      certificate.addReloadListener(reloads::release);

      authority.issueCertificate("other.example.test", true, directory);
      assertThat(reloads.tryAcquire(3, TimeUnit.SECONDS)).isFalse();

      authority.issueCertificate(HOST, true, directory);
      assertThat(reloads.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A reload waives each check that the loaded certificate fails",
      withExceptions = AssertionError.class)
  void expiryWaivesNoRequiredHostName() throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    try (NodeContext node = createNodeWithExpiredCertificate()) {
      HostCertificate certificate = node.findCertificate().orElseThrow();
      certificate.requireHostName("host");
      Instant expiry = certificate.getExpiry();

      authority.issueCertificate("other.example.test", true, directory);

      waitForFilePolls();
      assertThat(certificate.getExpiry()).isEqualTo(expiry);
    }
  }

  @Test
  void issuesUnderTheCaOfItsKey(@TempDir Path otherDirectory) throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    new CertificateAuthority(otherDirectory).createIfMissing();
    Path caFile = directory.resolve("ca.pem");
    String matchingCa = Files.readString(caFile);
    String otherCa = Files.readString(otherDirectory.resolve("ca.pem"));

    Files.writeString(caFile, otherCa + matchingCa);
    authority.issueCertificate(HOST, true, directory);
    checkLoadedCertificate(HOST);

    Files.writeString(caFile, otherCa);
    assertThatIOException()
        .isThrownBy(() -> authority.issueCertificate(HOST, true, directory))
        .withMessageContaining("ca-key.pem");
  }

  private void checkLoadedCertificate(String host) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "tls: {ca_file: ca.pem, certificate_file: host.pem, key_file: host-key.pem}");
    try (NodeContext node = new NodeContext("node", directory, Configuration.load(file), false)) {
      node.findCertificate().orElseThrow().checkAcceptance(host);
    }
  }

  private static KeyPair generateKeys() throws Exception {
    return KeyPairGenerator.getInstance("EC").generateKeyPair();
  }

  private String createPem(
      String subject, KeyPair keys, String issuer, KeyPair issuerKeys, int remainingDays)
      throws Exception {
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                new X500Name("CN=" + issuer),
                BigInteger.ONE,
                Date.from(now.minus(Duration.ofDays(10))),
                Date.from(now.plus(Duration.ofDays(remainingDays))),
                new X500Name("CN=" + subject),
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate()))
            .getEncoded();
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject("CERTIFICATE", certificate));
    }
    return text.toString();
  }

  /** The certificate's common name is {@code host}. */
  private NodeContext createNodeWithExpiredCertificate() throws Exception {
    KeyPair keys = generateKeys();
    Files.writeString(directory.resolve("host.pem"), createPem("host", keys, "host", keys, -1));
    try (PemWriter writer =
        new PemWriter(Files.newBufferedWriter(directory.resolve("host-key.pem")))) {
      writer.writeObject(new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "tls: {ca_file: ca.pem, certificate_file: host.pem, key_file: host-key.pem}");
    return new NodeContext("node", directory, Configuration.load(file), false);
  }

  /** Returns once a whole poll of each watched file has run. All polls share one thread. */
  private void waitForFilePolls() throws Exception {
    for (int round = 0; round < 2; round++) {
      Path file = Files.writeString(directory.resolve("watched"), "before");
      WatchedFiles files = new WatchedFiles("watched", List.of(file));
      Files.writeString(file, "after");
      Semaphore reloads = new Semaphore(0);
      Future<?> polling = files.startPolling(reloads::release);
      reloads.acquire();
      polling.cancel(false);
    }
  }
}

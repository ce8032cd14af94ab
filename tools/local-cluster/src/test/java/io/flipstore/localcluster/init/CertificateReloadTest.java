package io.flipstore.localcluster.init;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.NodeContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloadTest {
  @Test
  void reloadsOnlyWhenKeyMatchesCertificate(@TempDir Path directory, @TempDir Path renewal)
      throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createIfMissing();
    authority.issueCertificate("*.example.test", true, directory);
    authority.issueCertificate("*.example.test", true, renewal);
    Path file =
        Files.writeString(
            directory.resolve("node.yaml"),
            "tls: {ca_file: ca.pem, certificate_file: host.pem, key_file: host-key.pem}");
    try (NodeContext node = new NodeContext("node", directory, Configuration.load(file), false)) {
      Semaphore reloads = new Semaphore(0);
      node.findCertificate().orElseThrow().addReloadListener(reloads::release);

      AtomicFiles.write(
          directory.resolve("host.pem"), Files.readAllBytes(renewal.resolve("host.pem")));
      assertThat(reloads.tryAcquire(3, TimeUnit.SECONDS)).isFalse();

      AtomicFiles.write(
          directory.resolve("host-key.pem"), Files.readAllBytes(renewal.resolve("host-key.pem")));
      assertThat(reloads.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }
  }
}

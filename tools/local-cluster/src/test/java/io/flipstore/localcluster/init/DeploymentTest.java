package io.flipstore.localcluster.init;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private static final String CLIENT_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.2";

  @TempDir Path directory;

  @BeforeEach
  void writeFiles() throws IOException {
    Deployment deployment =
        Deployment.parse(
            List.of("c1.example"), List.of("192.0.2.1:9000"), Optional.of("c1.example"), true);
    deployment.writeFiles(new ClusterFiles(directory), deployment.createConfiguration(2));
  }

  @Test
  void bundlesHoldOnlyTheirOwnSecrets() throws IOException {
    assertThat(directory.resolve("client").toFile().list())
        .containsExactlyInAnyOrder("client.yaml", "client.token", "ca.pem");
    assertThat(Configuration.load(directory.resolve("client/client.yaml")).getNames())
        .doesNotContain("blob_store");
    Path bundle = directory.resolve("nodes/c1.example");
    assertThat(bundle.toFile().list())
        .containsExactlyInAnyOrder(
            "node.yaml", "node.token", "tokens.yaml", "ca.pem", "host.pem", "host-key.pem");
    for (String fileName : bundle.toFile().list()) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(bundle.resolve(fileName))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void onlyNodeCertificatesAuthenticateClients() throws Exception {
    new ClusterFiles(directory).writeHostBundle(ConfigProfile.GATEWAY, "g1.example");
    X509Certificate node = readCertificate("nodes/192.0.2.1/host.pem");

    node.verify(readCertificate("ca.pem").getPublicKey());
    assertThat(node.getSubjectAlternativeNames()).contains(List.of(7, "192.0.2.1"));
    assertThat(node.getExtendedKeyUsage()).contains(CLIENT_AUTHENTICATION_OID);
    assertThat(readCertificate("gateways/g1.example/host.pem").getExtendedKeyUsage())
        .doesNotContain(CLIENT_AUTHENTICATION_OID);
  }

  @Test
  void refusesToOverwriteExistingCluster() throws IOException {
    String original = Files.readString(directory.resolve("node.yaml"));
    assertThatIOException()
        .isThrownBy(this::writeFiles)
        .withMessageContaining("Refusing to overwrite");
    assertThat(directory.resolve("node.yaml")).hasContent(original);
  }

  private X509Certificate readCertificate(String path) {
    return TlsSettings.readCertificates(directory.resolve(path)).getFirst();
  }
}

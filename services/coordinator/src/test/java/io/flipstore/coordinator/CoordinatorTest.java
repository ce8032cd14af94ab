package io.flipstore.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.NodeContext;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CoordinatorTest {
  /**
   * The API port is in use, so a coordinator that accepts the certificate fails to bind it, and
   * starts no ZooKeeper member in this JVM.
   */
  @Test
  @ExpectedToFail("Only a reload checks the host name of a coordinator's certificate")
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void refusesCertificateWithoutItsHostBeforeBinding(@TempDir Path directory) throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate("other.example.test");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + socket.getLocalPort();
      Configuration configuration =
          Configuration.createEmpty()
              .withSetting("coordinators", List.of(new CoordinatorAddress("only", address)))
              .withOverrides(
                  List.of(
                      "cluster_id=test",
                      "blob_store.bucket=bucket",
                      "blob_store.region=us-east-1",
                      "blob_store.endpoints=['http://" + address + "']",
                      "blob_store.access_key=access",
                      "blob_store.secret_key=secret",
                      "tls.ca_file=" + certificate.certificate(),
                      "tls.certificate_file=" + certificate.certificate(),
                      "tls.key_file=" + certificate.privateKey()));

      try (NodeContext context = new NodeContext("only", directory, configuration, false)) {
        assertThatThrownBy(() -> new Coordinator(context, null).close())
            .isInstanceOf(ConfigurationException.class)
            .hasMessageContaining("for host 127.0.0.1");
      }
    } finally {
      certificate.delete();
    }
  }
}

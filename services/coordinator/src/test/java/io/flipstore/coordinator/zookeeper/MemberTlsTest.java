package io.flipstore.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.PortReservation;
import io.flipstore.runtime.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberTlsTest {
  @Test
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void certificateNeedNotNameTheLoopbackAddress(@TempDir Path directory) throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate("node.example.test");
    Path certificateFile = certificate.certificate().toPath();
    TlsSettings tls =
        new TlsSettings(certificateFile, certificateFile, certificate.privateKey().toPath());
    EmbeddedZooKeeper disk = new EmbeddedZooKeeper(directory, "test");
    disk.installImage(disk.createImage(ClusterState.EMPTY, 0));

    try (PortReservation ports = PortReservation.reservePorts(Ensemble.ELECTION_PORT_OFFSET + 1);
        ZooKeeperMember member =
            new ZooKeeperMember(
                Ensemble.create(
                    List.of(new CoordinatorAddress("only", "127.0.0.1:" + ports.getFirstPort())),
                    "only"),
                disk,
                tls::readContents,
                false)) {
      await().atMost(Duration.ofMinutes(1)).until(member::isLeader);
      try (StateStore store = member.startTerm()) {
        assertThat(store.getInitialState()).isEqualTo(ClusterState.EMPTY);
      }
    } finally {
      certificate.delete();
      System.getProperties().stringPropertyNames().stream()
          .filter(name ->
              name.matches("zookeeper\\.(ssl\\..*|client\\.certReload|authProvider\\.x509)"))
          .forEach(System::clearProperty);
    }
  }
}

package io.flipstore.coordinator;

import static org.awaitility.Awaitility.await;

import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.latency.HistoryReplica;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoleRunnerTest {
  @Test
  @SuppressWarnings("deprecation") // Its replacement is in another artifact.
  void memberStartsWithTheAcceptedCertificate(@TempDir Path directory) throws Exception {
    var certificate = new io.netty.handler.ssl.util.SelfSignedCertificate("node.example.test");
    Path certificateFile =
        Files.copy(certificate.certificate().toPath(), directory.resolve("node.pem"));
    Path caFile = Files.copy(certificateFile, directory.resolve("ca.pem"));
    Path keyFile = Files.copy(certificate.privateKey().toPath(), directory.resolve("node.key"));
    certificate.delete();
    try (PortReservation ports = PortReservation.reservePorts(Ensemble.ELECTION_PORT_OFFSET + 1)) {
      List<CoordinatorAddress> members =
          List.of(new CoordinatorAddress("only", "127.0.0.1:" + ports.getFirstPort()));
      Configuration configuration =
          Configuration.createEmpty()
              .withSetting("coordinators", members)
              .withOverrides(
                  List.of(
                      "cluster_id=test",
                      "tls.ca_file=" + caFile,
                      "tls.certificate_file=" + certificateFile,
                      "tls.key_file=" + keyFile));
      try (NodeContext context =
          new NodeContext("only", directory.resolve("data"), configuration, false)) {
        Ensemble ensemble = Ensemble.create(members, "only");
        RoleRunner roles =
            new RoleRunner(
                context, ensemble, new InMemoryBlobStore(), new HistoryReplica(context, ensemble));

        Files.writeString(keyFile, "a renewal that the process ignores");

        waitUntilLeader(roles);
      }
    } finally {
      System.getProperties().stringPropertyNames().stream()
          .filter(name ->
              name.matches("zookeeper\\.(ssl\\..*|client\\.certReload|authProvider\\.x509)"))
          .forEach(System::clearProperty);
    }
  }

  private static void waitUntilLeader(RoleRunner roles) throws Exception {
    FutureTask<Boolean> task =
        new FutureTask<>(() -> {
          roles.runRoles(false);
          return true;
        });
    Thread thread = Thread.ofPlatform().start(task);
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> task.isDone() || roles.findTerm().isPresent());
      if (task.isDone()) {
        task.get(); // Throws the failure.
      }
    } finally {
      thread.interrupt();
      thread.join();
    }
  }
}

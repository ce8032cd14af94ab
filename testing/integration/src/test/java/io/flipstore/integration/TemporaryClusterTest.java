package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.flipstore.integration.support.RunningCommand;
import io.flipstore.localcluster.Installation;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.localcluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that is not detached leaves no process behind. */
class TemporaryClusterTest {
  /** Starts a cluster and exits without running shutdown hooks, as after SIGKILL. */
  static final class HaltingOwner {
    public static void main(String[] arguments) throws Exception {
      LocalCluster.start(createOptions(Path.of(arguments[0])));
      Runtime.getRuntime().halt(0);
    }
  }

  @TempDir Path directory;

  @Test
  void stopsWhenOwnerHalts() throws Exception {
    ProcessBuilder owner =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Dflipstore.home=" + Installation.getCurrent().home(),
            "--class-path=" + System.getProperty("java.class.path"),
            HaltingOwner.class.getName(),
            directory.toString());

    new RunningCommand(owner).waitForResult().assertSuccess();

    assertNodesExit();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> LocalCluster.open(directory).readDescription().nodes().getFirst().pid() == null);
  }

  @Test
  void stopsWhenNodeFailsToStart() throws IOException {
    assertThatIOException()
        .isThrownBy(
            () -> LocalCluster.start(createOptions(directory).addOverrides("server.write_size=1")))
        .withMessageContainingAll("server-a-0 exited", "write_size");

    assertNodesExit();
  }

  private void assertNodesExit() throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    assertThat(cluster.getNodes()).hasSize(3);
    for (LocalNode node : cluster.getNodes()) {
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.findProcess(node.id()).isEmpty());
    }
  }

  private static LocalClusterOptions createOptions(Path directory) {
    return new LocalClusterOptions(directory)
        .basePort(LocalClusterOptions.ANY_FREE_PORT)
        .coordinatorCount(1)
        .zoneCount(1)
        .serversPerZone(1)
        .gatewaysEnabled(false);
  }
}

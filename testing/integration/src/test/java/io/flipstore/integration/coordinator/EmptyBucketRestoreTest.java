package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The coordinator loses its state, and the only blob service starts without its disk. */
class EmptyBucketRestoreTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @Test
  void restoreIsRefusedUntilTheLossIsAccepted() throws Exception {
    LocalCluster nodes = CLUSTER.getLocalCluster();
    CoordinatorClient client = CoordinatorClient.create(nodes.loadConfiguration(), Duration.ZERO);
    CLUSTER.pushTable("scores", Map.of("key", "first"));
    for (String nodeId : List.of("coordinator-0", "blob-service")) {
      nodes.killNode(nodeId);
      PathUtils.cleanDirectory(nodes.getDataDirectory(nodeId));
    }
    nodes.restartNode("blob-service");
    nodes.launchNode("coordinator-0");

    prepareWait()
        .ignoreExceptions()
        .until(() -> client.getCoordinators().getFirst().reason().contains("seen newer state"));
    for (String command : List.of("coordinator restore", "coordinator restore --force")) {
      assertThat(CLUSTER.runInProcess(command).assertExitCode(1).stderr())
          .contains("accept-bucket-loss");
    }

    CLUSTER.runInProcess("coordinator accept-bucket-loss").assertSuccess();
    CLUSTER.runInProcess("coordinator restore").assertSuccess();
    prepareWait().until(() -> CLUSTER.runInProcess("wait scores").exitCode() == 0);
    CLUSTER.pushTable("scores", Map.of("key", "second"));
    assertThat(CLUSTER.runInProcess("get scores key").stdout()).contains("second");
  }
}

package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.prepareWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.localcluster.LocalCluster;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks that a cluster with two groups per zone keeps them, although new clusters have one. */
class GroupCountTest {
  private static final String COORDINATOR_ID = "coordinator-0";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.addOverrides("swap.groups_per_zone="));

  private final LocalCluster nodes = CLUSTER.getLocalCluster();
  private final CoordinatorClient client = CoordinatorClient.create(nodes.loadConfiguration());

  @Test
  void clusterThatNeverStatedItsCountKeepsTwoGroupsThroughARestore() throws Exception {
    assertThat(nodes.getDirectory().resolve("node.yaml"))
        .content()
        .doesNotContain("groups_per_zone");
    CLUSTER.pushTable("table", Map.of("key", "first"));
    assertThat(client.getStatus().servers())
        .extracting(ServerStatus::group)
        .containsExactlyInAnyOrder(0, 1);

    nodes.killNode(COORDINATOR_ID);
    PathUtils.deleteDirectory(nodes.getDataDirectory(COORDINATOR_ID));
    nodes.launchNode(COORDINATOR_ID);
    prepareWait().until(() -> CLUSTER.runCommand("coordinator", "restore").exitCode() == 0);
    CLUSTER.pushTable("table", Map.of("key", "second"));

    assertThat(client.getStatus().servers())
        .allMatch(server -> server.assignedBytes() > 0)
        .extracting(ServerStatus::group)
        .containsExactlyInAnyOrder(0, 1);
  }
}

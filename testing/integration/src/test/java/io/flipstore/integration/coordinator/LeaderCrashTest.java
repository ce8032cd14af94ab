package io.flipstore.integration.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.TableStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LeaderCrashTest extends SwapStepTestBase {
  @Test
  void swapSurvivesKilledLeaderAtEveryStep() throws Exception {
    injectAtEveryStep(cluster.nodes::killNode, cluster.nodes::launchNode);
  }

  @Test
  void swapSurvivesPausedLeaderAtEveryStep() throws Exception {
    injectAtEveryStep(cluster.nodes::pauseNode, this::resumeAndCheckFreshness);
  }

  private void resumeAndCheckFreshness(String oldLeaderId) throws Exception {
    Map<String, Long> expected = cluster.client.getTableStatus(cluster.getTable()).activeVersions();
    CoordinatorClient oldLeader = cluster.createClient(oldLeaderId);
    cluster.nodes.resumeNode(oldLeaderId);

    TableStatus firstAnswer =
        CoordinatorCluster.prepareWait()
            .pollDelay(Duration.ZERO)
            .ignoreException(AdminException.class)
            .until(() -> oldLeader.getTableStatus(cluster.getTable()), Objects::nonNull);
    assertThat(firstAnswer.activeVersions()).isEqualTo(expected);
  }
}

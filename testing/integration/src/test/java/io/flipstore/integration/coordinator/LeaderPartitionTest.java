package io.flipstore.integration.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaderPartitionTest extends SwapStepTestBase {
  @Test
  void swapSurvivesLeaderThatCannotSendAtEveryStep() throws Exception {
    injectAtEveryStep(
        leaderId -> getPeers(leaderId).forEach(peer -> cluster.network.blockLink(leaderId, peer)),
        _ -> cluster.network.unblockAllLinks());
  }

  @Test
  void swapSurvivesLeaderThatCannotReceiveAtEveryStep() throws Exception {
    injectAtEveryStep(
        leaderId -> getPeers(leaderId).forEach(peer -> cluster.network.blockLink(peer, leaderId)),
        _ -> cluster.network.unblockAllLinks());
  }

  @Test
  void leaderWithoutQuorumAnswersNothing() throws Exception {
    String leaderId = cluster.waitForFullQuorum();
    CoordinatorClient oldLeader = cluster.createClient(leaderId);
    CoordinatorCluster.getOtherIds(leaderId).forEach(peer -> blockBothWays(leaderId, peer));

    assertThatThrownBy(oldLeader::getStatus)
        .isInstanceOfSatisfying(
            AdminException.class,
            error -> assertThat(error.getCode()).isEqualTo(AdminException.Code.UNAVAILABLE));
    driver.pushGeneration(2);
    cluster.network.unblockAllLinks();
  }

  @Test
  void followersRelayHeartbeatsToLeaderThatServersCannotReach() throws Exception {
    blockBothWays(cluster.waitForFullQuorum(), ProxyNetwork.SERVERS);

    driver.pushGeneration(2);
    cluster.network.unblockAllLinks();
  }

  private void blockBothWays(String first, String second) {
    cluster.network.blockLink(first, second);
    cluster.network.blockLink(second, first);
  }

  private static Stream<String> getPeers(String leaderId) {
    return Stream.concat(
        CoordinatorCluster.getOtherIds(leaderId).stream(), Stream.of(ProxyNetwork.SERVERS));
  }
}

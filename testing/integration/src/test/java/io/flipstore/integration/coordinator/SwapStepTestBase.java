package io.flipstore.integration.coordinator;

import static io.flipstore.integration.coordinator.CoordinatorCluster.BLOB_SERVICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import java.time.Duration;

/** Makes the leader fail at each step of a swap, and expects the next leader to finish it. */
abstract class SwapStepTestBase extends LoadedCoordinatorTestBase {
  private enum Step {
    /** The number is reserved, and the publish record is on its way to the bucket. */
    RESERVED,
    /** The publish is acknowledged, and no server has the files. */
    DOWNLOADING,
    /** One zone has flipped. */
    FLIPPING,
    /** Both zones have flipped, and the old version drains. */
    RETIRING
  }

  interface NodeAction {
    void applyTo(String coordinatorId) throws Exception;
  }

  final void injectAtEveryStep(NodeAction fault, NodeAction repair) throws Exception {
    int version = 1;
    for (Step step : Step.values()) {
      version++;
      String leaderId = cluster.waitForFullQuorum();
      PublishRequest request = createRequest(version);
      setStepBlocked(step, true);
      advanceToStep(step, request, version);

      fault.applyTo(leaderId);
      cluster.waitForLeader(CoordinatorCluster.getOtherIds(leaderId));
      setStepBlocked(step, false);

      assertThat(createWaiter().publish(request).version()).as("%s", step).isEqualTo(version);
      assertThat(waitForOutcome(version)).as("%s", step).isEqualTo(SwapOutcome.LIVE);
      repair.applyTo(leaderId);
    }
  }

  private void setStepBlocked(Step step, boolean isBlocked) {
    switch (step) {
      case RESERVED -> cluster.network.setBlocksPublishRecords(isBlocked);
      case DOWNLOADING -> {
        if (isBlocked) {
          cluster.network.blockLink(ProxyNetwork.SERVERS, BLOB_SERVICE);
        } else {
          cluster.network.unblockLink(ProxyNetwork.SERVERS, BLOB_SERVICE);
        }
      }
      case FLIPPING -> cluster.setSoakTime(Duration.ofMinutes(isBlocked ? 5 : 0));
      case RETIRING -> {} // swap.drain_time holds it.
    }
  }

  private void advanceToStep(Step step, PublishRequest request, long version) {
    SwapWaiter waiter = createWaiter();
    if (step == Step.RESERVED) {
      PublishResult result =
          waiter.pollUntil(
              () -> cluster.client.requestPublish(request), answer -> answer.version() != null);
      assertThat(result.state()).isEqualTo(PublishResult.State.RESERVED);
      return;
    }
    assertThat(waiter.publish(request).state()).isEqualTo(PublishResult.State.PUBLISHED);
    int flippedZoneCount =
        switch (step) {
          case RESERVED, DOWNLOADING -> 0;
          case FLIPPING -> 1;
          case RETIRING -> 2;
        };
    VersionStatus status =
        waiter.pollUntil(
            () -> cluster.client.getVersionStatus(cluster.getTable(), version),
            answer -> answer.timings().activatedAtMillis().size() >= flippedZoneCount);
    assertThat(status.timings().activatedAtMillis()).as("%s", step).hasSize(flippedZoneCount);
  }
}

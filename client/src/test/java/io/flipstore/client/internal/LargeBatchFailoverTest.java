package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two cases of {@link OverloadTest}, with seeds that leave the batches little time. */
@Execution(ExecutionMode.CONCURRENT)
class LargeBatchFailoverTest {
  private static final long SEED = 23;

  @Test
  void failsNoBatchWhenItsZoneIsCutOffAndRoundTripsAreLong() {
    assertThat(measureErrorShareInCutOffZone(SEED)).isZero();
  }

  @Test
  @ExpectedToFail("One of eight batches fails")
  void failsNoBatchWhenItsZoneIsCutOffWithAnotherSeed() {
    assertThat(measureErrorShareInCutOffZone(/* seed= */ 38)).isZero();
  }

  @Test
  @ExpectedToFail("Two of 50 batches fail")
  void failsNoBatchWhileItsZoneIsMostlyStopped() {
    QueueingModel model = new QueueingModel(2, 50, 300, /* clientsPerZone= */ 20, SEED);
    model.roundTripNanos = MILLISECOND;
    startTransferAfterLoad(model);
    for (ModelServer server : model.findServers(candidate -> candidate.zone.equals("a"))) {
      server.stoppedNanos = 500 * MILLISECOND;
      server.cycleNanos = 505 * MILLISECOND;
    }
    assertThat(model.runLoad(10, /* keyCount= */ 2000, 5).errorShare()).isZero();
  }

  private static double measureErrorShareInCutOffZone(long seed) {
    QueueingModel model = new QueueingModel(2, 4, 1_250_000, /* clientsPerZone= */ 2, seed);
    model.roundTripNanos = 100 * MILLISECOND;
    startTransferAfterLoad(model);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.isUnresponsive = true);
    return model.runLoad(2, /* keyCount= */ 10_000, 4).errorShare();
  }

  private static void startTransferAfterLoad(QueueingModel model) {
    model.runLoad(3000, 1, 2);
    model.startTransfer();
  }
}

package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.QueueingModel.expectFailureIf;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two cases of {@link OverloadTest}, with seeds that leave the batches little time. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class LargeBatchFailoverTest {
  private final ClientTransport transport;

  LargeBatchFailoverTest(ClientTransport transport) {
    this.transport = transport;
  }

  private static final long SEED = 23;

  @Test
  void failsNoBatchWhenItsZoneIsCutOffAndRoundTripsAreLong() {
    assertThat(measureErrorShareInCutOffZone(SEED)).isZero();
  }

  @Test
  void failsNoBatchWhenItsZoneIsCutOffWithAnotherSeed() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "One of eight batches fails",
        () -> {
          assertThat(measureErrorShareInCutOffZone(/* seed= */ 38)).isZero();
        });
  }

  @Test
  void failsNoBatchWhileItsZoneIsMostlyStopped() {
    assertNoFailureInMostlyStoppedZone(/* seedCount= */ 1);
  }

  @Test
  @ExpectedToFail("With some seeds, up to five of 50 batches fail")
  void failsNoBatchWhileItsZoneIsMostlyStoppedWithMoreSeeds() {
    assertNoFailureInMostlyStoppedZone(/* seedCount= */ 12);
  }

  private void assertNoFailureInMostlyStoppedZone(int seedCount) {
    for (long seed = SEED; seed < SEED + seedCount; seed++) {
      QueueingModel model =
          new QueueingModel(transport, 2, 50, 300, /* clientsPerZone= */ 20, seed);
      model.roundTripNanos = MILLISECOND;
      startTransferAfterLoad(model);
      for (ModelServer server : model.findServers(candidate -> candidate.zone.equals("a"))) {
        server.stoppedNanos = 500 * MILLISECOND;
        server.cycleNanos = 505 * MILLISECOND;
      }
      assertThat(model.runLoad(10, /* keyCount= */ 2000, 5).errorShare()).isZero();
    }
  }

  private double measureErrorShareInCutOffZone(long seed) {
    QueueingModel model =
        new QueueingModel(transport, 2, 4, 1_250_000, /* clientsPerZone= */ 2, seed);
    model.roundTripNanos = 100 * MILLISECOND;
    startTransferAfterLoad(model);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.isUnresponsive = true);
    return model.runLoad(2, /* keyCount= */ 10_000, 4).errorShare();
  }

  private void startTransferAfterLoad(QueueingModel model) {
    model.runLoad(3000, 1, 2);
    model.startTransfer();
  }
}

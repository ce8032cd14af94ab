package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferTest {
  @Test
  void errorEndsTheAttempt() throws InterruptedException {
    BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    TransferPool pool = new TransferPool(ServerSettings.TransferPriority.NORMAL, events::add);
    Transfer transfer =
        new Transfer() {
          @Override
          void runAttempt() {
            throw new OutOfMemoryError("Direct buffer memory");
          }
        };
    List<Throwable> failures = new ArrayList<>();
    pool.startAttempt(transfer, failures::add);
    events.poll(60, SECONDS).run();
    assertThat(transfer.isRunning()).isFalse();
    assertThat(failures).singleElement().isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void scrubCoversThreeVersionsOfTwoTerabytesInHalfOfEachWeek() {
    long usedBytes = 6_000_000_000_000L;
    long seconds =
        usedBytes / ScrubScheduler.computeBytesPerSecond(ServerSettings.DEFAULTS, usedBytes);
    assertThat(Duration.ofSeconds(seconds)).isLessThanOrEqualTo(Duration.ofDays(7).dividedBy(2));
  }

  @Test
  void stagingRateIsMeasuredIgnoresOutagesAndOutlastsRestart(@TempDir Path root)
      throws IOException {
    try (Volumes volumes =
        new Volumes(new DataDirectory(root, "cluster", "server"), ServerSettings.DEFAULTS)) {
      Volume volume = volumes.getPrimary();
      StagingRate rate = new StagingRate(volume, RateLimiter.UNLIMITED);
      assertThat(rate.getBytesPerSecond()).isEqualTo(ServerSettings.ASSUMED_BYTES_PER_SECOND);
      rate.recordTotals(3_000_000_000L, 2_000);
      rate.recordTotals(3_000_000_000L, 600_000);
      Volume.awaitOperation(volume.submitChange(() -> {}));
      assertThat(new StagingRate(volume, RateLimiter.UNLIMITED).getBytesPerSecond())
          .isEqualTo(1_500_000_000);
      assertThat(new StagingRate(volume, 100).getBytesPerSecond()).isEqualTo(100);
    }
  }
}

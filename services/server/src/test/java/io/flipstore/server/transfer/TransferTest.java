package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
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
  void capacityIsMeasuredIgnoresOutagesAndOutlastsRestart(@TempDir Path root) throws IOException {
    try (Volumes volumes =
        new Volumes(new DataDirectory(root, "cluster", "server"), ServerSettings.DEFAULTS)) {
      Volume volume = volumes.getPrimary();
      DownloadCapacity rate = new DownloadCapacity(volume, RateLimiter.UNLIMITED);
      assertThat(rate.getBytesPerSecond()).isEqualTo(DownloadCapacity.ASSUMED_BYTES_PER_SECOND);
      rate.recordTotals(3_000_000_000L, 2_000, RateLimiter.UNLIMITED);
      rate.recordTotals(3_000_000_000L, 600_000, RateLimiter.UNLIMITED);
      Volume.awaitOperation(volume.submitChange(() -> {}));
      assertThat(new DownloadCapacity(volume, RateLimiter.UNLIMITED).getBytesPerSecond())
          .isEqualTo(1_500_000_000);
      assertThat(new DownloadCapacity(volume, 100).getBytesPerSecond()).isEqualTo(100);
    }
  }

  @Test
  void capacityFallsOnlyWhenDownloadsMissHighLimit(@TempDir Path root) throws IOException {
    try (Volumes volumes =
        new Volumes(new DataDirectory(root, "cluster", "server"), ServerSettings.DEFAULTS)) {
      DownloadCapacity capacity = new DownloadCapacity(volumes.getPrimary(), RateLimiter.UNLIMITED);
      capacity.recordTotals(5_000_000_000L, 100_000, 100_000_000);
      capacity.recordTotals(83_000_000_000L, 200_000, 780_000_000);
      assertThat(capacity.getBytesPerSecond()).isEqualTo(DownloadCapacity.ASSUMED_BYTES_PER_SECOND);
      capacity.recordTotals(123_000_000_000L, 300_000, 780_000_000);
      assertThat(capacity.getBytesPerSecond()).isEqualTo(400_000_000);
      capacity.recordTotals(903_000_000_000L, 1_300_000, 780_000_000);
      assertThat(capacity.getBytesPerSecond()).isBetween(779_000_000L, 780_000_000L);
      Volume.awaitOperation(volumes.getPrimary().submitChange(() -> {}));
    }
  }

  @Test
  void slowDownloadDoesNotLowerTheCapacityPermanently(@TempDir Path root) throws IOException {
    try (Volumes volumes =
        new Volumes(new DataDirectory(root, "cluster", "server"), ServerSettings.DEFAULTS)) {
      Volume volume = volumes.getPrimary();
      DownloadCapacity capacity = new DownloadCapacity(volume, RateLimiter.UNLIMITED);
      capacity.recordTotals(1 << 20, 2_100, RateLimiter.UNLIMITED);
      assertThat(capacity.getBytesPerSecond()).isEqualTo(DownloadCapacity.ASSUMED_BYTES_PER_SECOND);
      capacity.recordTotals(1 << 30, 100_000, RateLimiter.UNLIMITED);
      Volume.awaitOperation(volume.submitChange(() -> {}));
      assertThat(new DownloadCapacity(volume, RateLimiter.UNLIMITED).getBytesPerSecond())
          .isEqualTo(DownloadCapacity.MIN_BYTES_PER_SECOND);
      Files.setLastModifiedTime(
          volume.getDirectory().getDownloadCapacityFile(),
          FileTime.from(Instant.now().minus(DownloadCapacity.LOW_RATE_LIFETIME.multipliedBy(2))));
      assertThat(new DownloadCapacity(volume, RateLimiter.UNLIMITED).getBytesPerSecond())
          .isEqualTo(DownloadCapacity.ASSUMED_BYTES_PER_SECOND);
    }
  }
}

package io.flipstore.server.transfer;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * The rate at which this server last staged files, for admission. It is stored, so that a restart
 * does not make the coordinators refuse a swap that fits. Thread-safe.
 *
 * <p>A measurement is a lower bound: the pacer goes faster when a deadline needs it, and one slow
 * server is a straggler, not a reason to refuse a publish. So the assumed rate is the minimum.
 */
public final class StagingRate {
  private static final long MIN_SAMPLE_MILLIS = 2_000;
  private static final double AVERAGING_MILLIS = 60_000;
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(StagingRate.class));

  /** Sums in which older samples have exponentially less weight. */
  record Measurement(double stagedBytes, double downloadMillis) {}

  private final Volume volume;
  private final Path file;
  private final long maxBytesPerSecond;
  private Measurement measurement = new Measurement(0, 0);
  private long sampledBytes;
  private long sampledMillis;

  StagingRate(Volume volume, long maxBytesPerSecond) {
    this.volume = volume;
    this.maxBytesPerSecond = maxBytesPerSecond;
    file = volume.getDirectory().getStagingRateFile();
    try {
      if (Files.exists(file)) {
        measurement = Json.parse(Files.readAllBytes(file), Measurement.class);
      }
    } catch (IOException e) {
      ERRORS.warn("Ignoring " + file, e);
    }
  }

  /** Before the first measurement, a configured limit is taken as attainable. */
  public synchronized long getBytesPerSecond() {
    if (measurement.downloadMillis() == 0 && maxBytesPerSecond != RateLimiter.UNLIMITED) {
      return maxBytesPerSecond;
    }
    long measured =
        (long) (measurement.stagedBytes() * 1000 / Math.max(1, measurement.downloadMillis()));
    return Math.min(maxBytesPerSecond, Math.max(measured, ServerSettings.ASSUMED_BYTES_PER_SECOND));
  }

  /** Takes the totals since the process started. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // Without the file, a restart uses the assumed rate.
  synchronized void recordTotals(long stagedBytes, long downloadMillis) {
    long millis = downloadMillis - sampledMillis;
    long byteCount = stagedBytes - sampledBytes;
    if (millis < MIN_SAMPLE_MILLIS) {
      return;
    }
    sampledMillis = downloadMillis;
    sampledBytes = stagedBytes;
    // Without any bytes, the sample is an outage of the sources.
    if (byteCount > 0) {
      double weight = Math.exp(-millis / AVERAGING_MILLIS);
      measurement =
          new Measurement(
              measurement.stagedBytes() * weight + byteCount,
              measurement.downloadMillis() * weight + millis);
      byte[] content = Json.toBytes(measurement);
      volume.submitChange(() -> AtomicFiles.write(file, content));
    }
  }
}

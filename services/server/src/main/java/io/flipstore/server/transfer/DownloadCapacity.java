package io.flipstore.server.transfer;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.LoggerFactory;

/**
 * The rate at which this server can write new files, for admission. It is stored, so that a restart
 * does not lose it. Thread-safe.
 *
 * <p>A download that keeps up with its pacer shows only a lower bound. So the estimate falls only
 * when the server was allowed a high rate and did not reach it.
 */
public final class DownloadCapacity {
  /** High, because a refused publish would never lead to a measurement. */
  static final long ASSUMED_BYTES_PER_SECOND = 1_000_000_000;

  /** One slow server is a straggler, not a reason to refuse a publish. */
  static final long MIN_BYTES_PER_SECOND = 160_000_000;

  /** A download below this fraction of its limit was limited by the source or the hardware. */
  private static final double SATURATED_FRACTION = 0.8;

  private static final long MIN_SAMPLE_MILLIS = 2_000;
  private static final double AVERAGING_MILLIS = 60_000;

  /** The time of a smaller download shows the latency of its source more than a rate. */
  private static final long MIN_MEASURED_BYTES = 64 << 20;

  /** A low rate refuses the publishes that would measure it again, so it expires. */
  static final Duration LOW_RATE_LIFETIME = Duration.ofHours(1);

  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(DownloadCapacity.class));

  /** Sums in which older samples have exponentially less weight. */
  record Measurement(double stagedBytes, double downloadMillis) {}

  private final Volume volume;
  private final Path file;
  private final long maxBytesPerSecond;
  private Measurement measurement = new Measurement(0, 0);
  private Instant measurementTime = Instant.EPOCH;
  private long sampledBytes;
  private long sampledMillis;
  private long previousMillis;
  private long sampleLimit = RateLimiter.UNLIMITED;

  DownloadCapacity(Volume volume, long maxBytesPerSecond) {
    this.volume = volume;
    this.maxBytesPerSecond = maxBytesPerSecond;
    file = volume.getDirectory().getDownloadCapacityFile();
    try {
      if (Files.exists(file)) {
        measurement = Json.parse(Files.readAllBytes(file), Measurement.class);
        measurementTime = Files.getLastModifiedTime(file).toInstant();
      }
    } catch (IOException e) {
      ERRORS.warn("Ignoring " + file, e);
    }
  }

  /** Before the first measurement, a configured limit is taken as attainable. */
  public synchronized long getBytesPerSecond() {
    if (!hasMeasurement() && maxBytesPerSecond != RateLimiter.UNLIMITED) {
      return maxBytesPerSecond;
    }
    return Math.min(maxBytesPerSecond, Math.max(getMeasuredBytesPerSecond(), MIN_BYTES_PER_SECOND));
  }

  private boolean hasMeasurement() {
    return measurement.stagedBytes() >= MIN_MEASURED_BYTES && !isExpired();
  }

  private boolean isExpired() {
    return measurement.stagedBytes() * 1000
            < ASSUMED_BYTES_PER_SECOND * measurement.downloadMillis()
        && Duration.between(measurementTime, Instant.now()).abs().compareTo(LOW_RATE_LIFETIME) > 0;
  }

  private long getMeasuredBytesPerSecond() {
    return !hasMeasurement()
        ? ASSUMED_BYTES_PER_SECOND
        : (long) (measurement.stagedBytes() * 1000 / measurement.downloadMillis());
  }

  /** Takes the totals since the process started, and the rate limit since the previous call. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // Without the file, a restart uses the assumed rate.
  synchronized void recordTotals(long writtenBytes, long downloadMillis, long limitBytesPerSecond) {
    if (downloadMillis > previousMillis) {
      sampleLimit = Math.min(sampleLimit, limitBytesPerSecond);
    }
    previousMillis = downloadMillis;
    long millis = downloadMillis - sampledMillis;
    long byteCount = writtenBytes - sampledBytes;
    if (millis < MIN_SAMPLE_MILLIS) {
      return;
    }
    sampledMillis = downloadMillis;
    sampledBytes = writtenBytes;
    double bytesPerSecond = byteCount * 1000.0 / millis;
    boolean isSaturated =
        Math.max(bytesPerSecond, (double) MIN_BYTES_PER_SECOND) < SATURATED_FRACTION * sampleLimit;
    sampleLimit = RateLimiter.UNLIMITED;
    // Without any bytes, the sample is an outage of the sources.
    if (byteCount > 0 && (isSaturated || (long) bytesPerSecond > getMeasuredBytesPerSecond())) {
      double weight = isExpired() ? 0 : Math.exp(-millis / AVERAGING_MILLIS);
      measurementTime = Instant.now();
      measurement =
          new Measurement(
              measurement.stagedBytes() * weight + byteCount,
              measurement.downloadMillis() * weight + millis);
      byte[] content = Json.toBytes(measurement);
      volume.submitChange(() -> {
        volume.verifyIdentity();
        AtomicFiles.write(file, content);
      });
    }
  }
}

package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import java.util.ArrayList;
import java.util.List;

/**
 * Sets the rates of a server's network and disks. Each is the larger of its base rate, which slow
 * lookups reduce, and the rate that the deadlines need. See journal/transfer-pacing.md. The
 * limiters are thread-safe; all else is for one thread.
 */
public final class ServerPacer {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);

  // A server is idle after a whole window with fewer lookups than this.
  private static final long MIN_BUSY_LOOKUP_COUNT = 10;
  private static final long IDLE_WINDOW_NANOS = SECONDS.toNanos(1);

  private static final class PacedDisk {
    final DiskPacer pacer;
    final LatencyBackoff backoff;
    double baseFraction = 1;

    PacedDisk(DiskPacer pacer, LatencyBackoff backoff) {
      this.pacer = pacer;
      this.backoff = backoff;
    }
  }

  private final RateLimiter downloadLimiter = new RateLimiter(RateLimiter.UNLIMITED);
  private final RateLimiter uploadLimiter = new RateLimiter(RateLimiter.UNLIMITED);
  private final List<PacedDisk> disks = new ArrayList<>();
  private final ServerSettings settings;
  private long sampledAtNanos = System.nanoTime();
  private long windowStartNanos = sampledAtNanos;
  private long windowStartLookupCount;
  private boolean isIdle = true;

  public ServerPacer(ServerSettings settings) {
    this.settings = settings;
  }

  public void addDisk(DiskPacer pacer, LatencyHistogram readLatencies) {
    disks.add(
        new PacedDisk(pacer, new LatencyBackoff(readLatencies, settings.readLatencyTarget())));
  }

  public RateLimiter getDownloadLimiter() {
    return downloadLimiter;
  }

  public RateLimiter getUploadLimiter() {
    return uploadLimiter;
  }

  /**
   * Call it every few seconds, also while nothing is transferred.
   *
   * @param lookupCount the total since the process started
   * @param nowNanos a reading of {@link System#nanoTime()}
   */
  public void sampleLookups(long lookupCount, long nowNanos) {
    boolean isBusy = lookupCount - windowStartLookupCount >= MIN_BUSY_LOOKUP_COUNT;
    if (isBusy || nowNanos - windowStartNanos >= IDLE_WINDOW_NANOS) {
      isIdle = !isBusy;
      windowStartLookupCount = lookupCount;
      windowStartNanos = nowNanos;
    }
    if (nowNanos - sampledAtNanos >= SAMPLE_NANOS) {
      for (PacedDisk disk : disks) {
        disk.baseFraction =
            disk.backoff.updateFraction(
                disk.pacer.hasTransferredSince(sampledAtNanos), (nowNanos - sampledAtNanos) / 1e9);
      }
      sampledAtNanos = nowNanos;
    }
  }

  /** {@code targetDiskCount} disks share {@code deadlineBytesPerSecond}. */
  public void updateRates(long deadlineBytesPerSecond, boolean isUrgent, int targetDiskCount) {
    boolean isUnpaced = isUrgent || isIdle || settings.pacing() != ServerSettings.Pacing.ADAPTIVE;
    long minRate = isUnpaced ? RateLimiter.UNLIMITED : deadlineBytesPerSecond;
    long minDiskRate = isUnpaced ? minRate : minRate / Math.max(1, targetDiskCount);
    double networkFraction = 1;
    for (PacedDisk disk : disks) {
      disk.pacer.setBytesPerSecond(
          Math.max(minDiskRate, (long) (settings.baseDiskRate().bytes() * disk.baseFraction)));
      networkFraction = Math.min(networkFraction, disk.baseFraction);
    }
    long networkRate =
        Math.max(minRate, (long) (settings.baseNetworkRate().bytes() * networkFraction));
    downloadLimiter.setBytesPerSecond(networkRate);
    uploadLimiter.setBytesPerSecond(networkRate);
  }
}

package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.LatencyHistogram;
import io.flipstore.server.pacing.BackgroundShare.Activity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Sets the rates of all of a server's background work from one {@link BackgroundShare}, which
 * follows the lookups' delay: their wait for a loop, plus their read of the slowest disk. See
 * journal/transfer-pacing.md.
 *
 * <p>{@link #addDisk}, {@link #sampleLookups} and {@link #updateRates} are for one thread. All else
 * is thread-safe.
 */
public final class ServerPacer {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);

  // A server is idle after a whole window with fewer lookups than this.
  private static final long MIN_BUSY_LOOKUP_COUNT = 10;
  private static final long IDLE_WINDOW_NANOS = SECONDS.toNanos(1);

  private static final long OWN_LOOKUPS_PER_SECOND = 4000;

  /** Above this delay, lookups are queuing and further load would cause timeouts. */
  private static final Duration OVERLOAD_DELAY = Duration.ofMillis(25);

  /** The leader compares a server's progress with its paced rate over about this time. */
  private static final double AVERAGING_SECONDS = 10;

  /**
   * What the pending downloads need.
   *
   * @param targetBytesPerSecond the rate that finishes by half of each deadline
   * @param floorBytesPerSecond the rate that meets each deadline with a margin
   * @param hasReplica whether a replica of a served version is downloaded
   * @param targetDiskCount the disks that share those rates
   */
  public record Demand(
      long targetBytesPerSecond,
      long floorBytesPerSecond,
      boolean isUrgent,
      boolean hasReplica,
      int targetDiskCount) {}

  private record PacedDisk(DiskPacer pacer, LatencySampler readLatencies) {}

  final LatencyHistogram loopDelays = new LatencyHistogram();

  /** The part of {@link #loopDelays} that is a wait for a core. */
  volatile double runQueueFraction;

  private final LatencySampler loopDelaySampler = new LatencySampler(loopDelays);
  private final RateLimiter downloadLimiter = new RateLimiter(RateLimiter.UNLIMITED);
  private final RateLimiter uploadLimiter = new RateLimiter(RateLimiter.UNLIMITED);

  /** Counts each lookup as one byte. */
  private final RateLimiter lookupLimiter = new RateLimiter(OWN_LOOKUPS_PER_SECOND);

  private final List<PacedDisk> disks = new ArrayList<>();
  private final ServerSettings settings;
  private final BackgroundShare share;

  /** Starts at its maximum, and falls only while the server is overloaded. */
  private final BackgroundShare replicaShare = new BackgroundShare(OVERLOAD_DELAY);

  private Demand demand = new Demand(0, 0, false, false, 1);
  private Activity activity = Activity.IDLE;
  private double meanShare = BackgroundShare.INITIAL_SHARE;
  private long sampledAtNanos = System.nanoTime();
  private long windowStartNanos = sampledAtNanos;
  private long windowStartLookupCount;
  private volatile boolean isIdle = true;
  private volatile long lookupDelayNanos;
  private volatile double maintenanceFraction = 1;
  private volatile long sustainedBytesPerSecond = RateLimiter.UNLIMITED;

  public ServerPacer(ServerSettings settings) {
    this.settings = settings;
    share = new BackgroundShare(settings.readLatencyTarget());
  }

  /**
   * Returns the lowest rate at which a replica of a served version is downloaded, unless the server
   * is overloaded. It bounds the duration of a drain, a repair and a rebalancing. See
   * journal/recovery-time.md.
   */
  public static long computeMinReplicaBytesPerSecond(ServerSettings settings) {
    return (long) (settings.baseNetworkRate().bytes() * BackgroundShare.INITIAL_SHARE);
  }

  public void addDisk(DiskPacer pacer, LatencyHistogram readLatencies) {
    disks.add(new PacedDisk(pacer, new LatencySampler(readLatencies)));
  }

  /** Measures the wait for {@code loops} while there are lookups, until the result is closed. */
  public LoopDelayProbe startProbe(List<? extends Executor> loops) {
    return new LoopDelayProbe(
        loops, loopDelays, fraction -> runQueueFraction = fraction, () -> !isIdle);
  }

  public RateLimiter getDownloadLimiter() {
    return downloadLimiter;
  }

  public RateLimiter getUploadLimiter() {
    return uploadLimiter;
  }

  /** Blocks until the server may make {@code lookupCount} lookups of its own. */
  public void acquireLookups(int lookupCount) {
    lookupLimiter.acquireBytes(lookupCount);
  }

  /**
   * Returns the fraction of their usual rates for warming, the scrub and the server's own lookups.
   * These need no slow start, so it is 1 down to the initial share.
   */
  public double getMaintenanceFraction() {
    return maintenanceFraction;
  }

  /** Returns the rate that the leader can expect of a download, which a rising limit overstates. */
  public long getSustainedBytesPerSecond() {
    return sustainedBytesPerSecond;
  }

  /**
   * Returns how many downloads to each disk the present rate needs. A thread competes with the
   * lookups for a core while it is behind that rate, as in a handshake or in code that is not
   * compiled yet. A floor needs all threads. See journal/transfer-cost.md.
   */
  public int computeThreadsPerDisk() {
    long limit = downloadLimiter.getBytesPerSecond();
    double fraction =
        limit <= demand.floorBytesPerSecond
            ? 1
            : Math.max(
                (double) limit / settings.baseNetworkRate().bytes(),
                getReplicaShare() / BackgroundShare.INITIAL_SHARE);
    return (int) Math.ceil(settings.downloadThreads() * Math.min(1, fraction));
  }

  public double getLookupDelaySeconds() {
    return lookupDelayNanos / 1e9;
  }

  /**
   * Call it every few seconds, also while nothing is transferred.
   *
   * @param lookupCount the total since the process started
   * @param isOtherGroupsTurn whether another replica group of the zone is transferring
   * @param nowNanos a reading of {@link System#nanoTime()}
   */
  public void sampleLookups(long lookupCount, boolean isOtherGroupsTurn, long nowNanos) {
    boolean isBusy = lookupCount - windowStartLookupCount >= MIN_BUSY_LOOKUP_COUNT;
    if (isBusy || nowNanos - windowStartNanos >= IDLE_WINDOW_NANOS) {
      isIdle = !isBusy;
      windowStartLookupCount = lookupCount;
      windowStartNanos = nowNanos;
    }
    if (nowNanos - sampledAtNanos < SAMPLE_NANOS) {
      return;
    }
    long loopDelayNanos = loopDelaySampler.samplePercentileNanos(nowNanos);
    lookupDelayNanos = loopDelayNanos + sampleReadNanos(nowNanos);
    if (!isIdle && lookupDelayNanos > 0) {
      double seconds = (nowNanos - sampledAtNanos) / 1e9;
      double maxShare = Math.max(1, (double) demand.targetBytesPerSecond / getLowerBaseRate());
      activity = getActivity(isOtherGroupsTurn);
      share.recordDelay(
          lookupDelayNanos,
          (long) (loopDelayNanos * runQueueFraction),
          seconds,
          activity,
          maxShare);
      replicaShare.recordDelay(
          lookupDelayNanos, 0, seconds, Activity.TRANSFERRING, BackgroundShare.INITIAL_SHARE);
      meanShare += -Math.expm1(-seconds / AVERAGING_SECONDS) * (share.getShare() - meanShare);
    }
    sampledAtNanos = nowNanos;
  }

  public void updateRates(Demand newDemand) {
    demand = newDemand;
    boolean isAdaptive = !isIdle && settings.pacing() == ServerSettings.Pacing.ADAPTIVE;
    maintenanceFraction =
        isAdaptive ? Math.min(1, share.getShare() / BackgroundShare.INITIAL_SHARE) : 1;
    lookupLimiter.setBytesPerSecond((long) (OWN_LOOKUPS_PER_SECOND * maintenanceFraction));

    boolean isPaced = isAdaptive && !demand.isUrgent;
    double current =
        isPaced ? Math.max(share.getShare(), getReplicaShare()) : Double.POSITIVE_INFINITY;
    long diskRate =
        computeRate(settings.baseDiskRate().bytes(), current, Math.max(1, demand.targetDiskCount));
    for (PacedDisk disk : disks) {
      disk.pacer.setBytesPerSecond(diskRate);
    }
    long networkRate = settings.baseNetworkRate().bytes();
    downloadLimiter.setBytesPerSecond(computeRate(networkRate, current, 1));
    // A peer has deadlines of its own, and abandons a source that is too slow.
    uploadLimiter.setBytesPerSecond(
        computeRate(networkRate, Math.max(current, BackgroundShare.INITIAL_SHARE), 1));
    sustainedBytesPerSecond =
        computeRate(
            networkRate, isPaced ? Math.max(predictShare(), getReplicaShare()) : current, 1);
  }

  private double getReplicaShare() {
    return demand.hasReplica ? replicaShare.getShare() : 0;
  }

  private double predictShare() {
    boolean isUnused = activity == Activity.IDLE && maintenanceFraction == 1;
    return isUnused ? Math.max(1, share.getShare()) : Math.min(share.getShare(), meanShare);
  }

  /** Returns the rate of one of {@code partCount} resources that share the demand. */
  private long computeRate(long baseRate, double rateShare, int partCount) {
    if (Double.isInfinite(rateShare)) {
      return RateLimiter.UNLIMITED;
    }
    long ceiling = Math.max(baseRate, demand.targetBytesPerSecond / partCount);
    return Math.max(
        Math.max(ServerSettings.MIN_BASE_BYTES_PER_SECOND, demand.floorBytesPerSecond / partCount),
        Math.min((long) (baseRate * rateShare), ceiling));
  }

  private long sampleReadNanos(long nowNanos) {
    long readNanos = 0;
    for (PacedDisk disk : disks) {
      readNanos = Math.max(readNanos, disk.readLatencies.samplePercentileNanos(nowNanos));
    }
    return readNanos;
  }

  private Activity getActivity(boolean isOtherGroupsTurn) {
    boolean hasTransferred = false;
    for (PacedDisk disk : disks) {
      hasTransferred |= disk.pacer.takeTransferMark();
    }
    if (!hasTransferred) {
      return isOtherGroupsTurn ? Activity.WAITING : Activity.IDLE;
    }
    return downloadLimiter.getBytesPerSecond()
            <= settings.baseNetworkRate().bytes() * BackgroundShare.MIN_SHARE
        ? Activity.NEGLIGIBLE
        : Activity.TRANSFERRING;
  }

  private long getLowerBaseRate() {
    return Math.min(settings.baseNetworkRate().bytes(), settings.baseDiskRate().bytes());
  }
}

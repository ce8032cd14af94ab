package io.flipstore.coordinator;

import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.coordinator.bucket.BucketAccess;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Shutdown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a leader must leave the ensemble, although ZooKeeper would let it go on: its disk
 * hangs, its certificate has expired or it alone cannot reach the bucket, and the other
 * coordinators can replace it.
 *
 * <p>A leader with an expired certificate first waits 10 minutes if its followers' certificates
 * expire within 30 days too. It rejoins once its disk answers or its certificate is renewed. One
 * that left because of the bucket rejoins at once, as a follower.
 */
final class ResignationCheck {
  static final Duration DISK_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Certificates that were issued together expire together. An election between those times could
   * fail, and end the open connections that still renew the servers' leases.
   */
  static final Duration JOINT_EXPIRY_PERIOD = Duration.ofMinutes(10);

  static final int BUCKET_FAILURE_COUNT = 3;

  private static final Duration BUCKET_INTERVAL = Duration.ofSeconds(3);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(ResignationCheck.class);
  private static final Executor PROBE_EXECUTOR =
      task -> Thread.ofPlatform().name("disk-probe").daemon().start(task);

  private final Supplier<List<CoordinatorStatus>> coordinators;
  private final Supplier<Optional<Instant>> certificateExpiry;
  private final Supplier<Future<?>> probeStarter;
  private Future<?> probe = CompletableFuture.completedFuture(true);

  /** It counts checks instead of time, so that a pause of the process is not a hung disk. */
  private int pendingCheckCount;

  private int bucketFailureCount;
  private volatile @Nullable String reason;

  ResignationCheck(
      Supplier<List<CoordinatorStatus>> coordinators,
      Supplier<Optional<Instant>> certificateExpiry,
      Supplier<Future<?>> probeStarter) {
    this.coordinators = coordinators;
    this.certificateExpiry = certificateExpiry;
    this.probeStarter = probeStarter;
  }

  /** Starts a synchronous write to {@code dataDirectory}. A failed write is not a hang. */
  static Future<?> startDiskProbe(Path dataDirectory) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            Files.write(
                dataDirectory.resolve("disk-probe"),
                new byte[1],
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC);
          } catch (IOException e) {
            LOG.debug("Cannot write to {}", dataDirectory, e);
          }
        },
        PROBE_EXECUTOR);
  }

  /** Returns why the leader must resign, or null. Thread-safe. */
  @Nullable String findReason() {
    return reason;
  }

  void runUntilTermEnds(BooleanSupplier isEnded) {
    while (reason == null && !isEnded.getAsBoolean()) {
      Shutdown.reportFailures(this::runCheck).run();
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }

  /** Needs a thread of its own, because a failing read of the bucket takes seconds. */
  void runBucketChecksUntilTermEnds(BooleanSupplier isEnded, BucketAccess bucket) {
    while (reason == null && !isEnded.getAsBoolean()) {
      Shutdown.reportFailures(
              () -> runBucketCheck(bucket.createReport().isReadable(), bucket::isReadableByPeer))
          .run();
      LockSupport.parkNanos(BUCKET_INTERVAL.toNanos());
    }
  }

  /** Any follower may win the election, so each must be able to read the bucket. */
  void runBucketCheck(boolean isReadable, Predicate<String> isReadableAtAddress) {
    List<CoordinatorStatus> statuses = isReadable ? List.of() : coordinators.get();
    boolean isCutOff =
        hasSuccessors(statuses, true)
            && statuses.stream()
                .filter(status -> status.role() == CoordinatorRole.FOLLOWER)
                .map(CoordinatorStatus::address)
                .allMatch(isReadableAtAddress);
    bucketFailureCount = isCutOff ? bucketFailureCount + 1 : 0;
    if (bucketFailureCount >= BUCKET_FAILURE_COUNT) {
      reason = "it cannot read the bucket, but its followers can";
    }
  }

  void runCheck() {
    if (probe.isDone()) {
      pendingCheckCount = 0;
      probe = probeStarter.get();
    } else if (++pendingCheckCount >= DISK_TIMEOUT.dividedBy(INTERVAL) && hasSuccessors(true)) {
      reason = "a write to its data directory has taken over " + Durations.format(DISK_TIMEOUT);
    }
    Instant now = Instant.now();
    Instant expiry = certificateExpiry.get().orElse(Instant.MAX);
    if (expiry.isBefore(now) && hasSuccessors(expiry.plus(JOINT_EXPIRY_PERIOD).isBefore(now))) {
      reason = "its certificate expired at " + expiry;
    }
  }

  /** Returns whether the followers that answer are a majority by themselves. */
  private boolean hasSuccessors(boolean acceptsExpiringCertificates) {
    return hasSuccessors(coordinators.get(), acceptsExpiringCertificates);
  }

  private static boolean hasSuccessors(
      List<CoordinatorStatus> statuses, boolean acceptsExpiringCertificates) {
    long followerCount =
        statuses.stream()
            .filter(status -> status.role() == CoordinatorRole.FOLLOWER)
            .map(CoordinatorStatus::process)
            .filter(process ->
                !process.isCertificateExpired()
                    && (acceptsExpiringCertificates || process.certificateProblem() == null))
            .count();
    return 2 * followerCount > statuses.size();
  }
}

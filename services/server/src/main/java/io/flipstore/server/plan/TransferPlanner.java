package io.flipstore.server.plan;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.plan.DownloadOrder.PendingBuild;
import io.flipstore.server.storage.BuildIdentity;
import io.flipstore.server.storage.BuildKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares a server's files with the routing. It does no I/O and reads no clock, so the simulation
 * runs it too. Its only state is when it first saw the current turn. Not thread-safe.
 */
public final class TransferPlanner {
  /**
   * Late lookups may use up half of the slack. The rest is the margin, which covers a whole turn.
   */
  private static final int FLOOR_SLACK_DIVISOR = 2;

  /** A replica has no deadline, but may exceed the base rate as a swap of its size would. */
  private static final long REPLICA_TARGET_MILLIS = MINUTES.toMillis(15);

  private final TransferTurns turns = new TransferTurns();

  /** {@code bytesPerSecond} is the rate that the server can reach during its turns. */
  public TransferPlan createPlan(
      ClusterView view,
      Map<BuildKey, ? extends BuildProgress> builds,
      long bytesPerSecond,
      long nowNanos) {
    TransferTurns.Permission permission = turns.updatePermission(view, nowNanos);
    boolean hasTurn = permission == TransferTurns.Permission.ALL;
    Map<BuildKey, BitSet> missingPartitions = new HashMap<>();
    List<PendingBuild> pending = new ArrayList<>();
    for (BuildKey key : view.isMember() ? view.assignment().getBuilds() : Set.<BuildKey>of()) {
      BuildProgress build = builds.get(key);
      BuildIdentity identity = build == null ? null : build.findIdentity();
      BitSet missing = view.assignment().getRequiredPartitions(key, identity);
      if (build != null && identity != null) {
        missing.andNot(build.getHeldPartitions());
      }
      if (!missing.isEmpty()) {
        missingPartitions.put(key, missing);
        pending.add(
            build == null || identity == null
                ? new PendingBuild(key, 0, Long.MAX_VALUE)
                : describePendingBuild(view, key, build, missing, nowNanos));
      }
    }

    long groupCount = pending.isEmpty() ? 1 : view.countTransferGroups();
    List<PendingBuild> ordered = DownloadOrder.sortBuilds(pending, bytesPerSecond / groupCount);
    SequencedMap<BuildKey, BitSet> downloads = new LinkedHashMap<>();
    for (PendingBuild build : ordered) {
      if (hasTurn || build.isSmall()) {
        downloads.put(build.build(), Objects.requireNonNull(missingPartitions.get(build.build())));
      }
    }
    return new TransferPlan(
        view.isCurrent(nowNanos) ? findUnassignedPartitions(view.assignment(), builds) : Map.of(),
        missingPartitions.keySet(),
        downloads,
        hasTurn,
        permission != TransferTurns.Permission.NONE,
        ordered.stream()
            .filter(PendingBuild::isUrgent)
            .map(PendingBuild::build)
            .collect(Collectors.toSet()),
        hasTurn
            ? DownloadOrder.computeRate(ordered, PendingBuild::targetRemainingMillis) * groupCount
            : 0,
        hasTurn
            ? DownloadOrder.computeRate(ordered, PendingBuild::floorRemainingMillis) * groupCount
            : 0,
        downloads.keySet().stream().anyMatch(view.assignment()::isActivated));
  }

  private static Map<BuildKey, BitSet> findUnassignedPartitions(
      ServerAssignment assignment, Map<BuildKey, ? extends BuildProgress> builds) {
    Map<BuildKey, BitSet> unassigned = new LinkedHashMap<>();
    builds.forEach((key, build) -> {
      BitSet partitions = build.getHeldPartitions();
      partitions.andNot(assignment.getKeptPartitions(key, build.findIdentity()));
      unassigned.put(key, partitions);
    });
    return unassigned;
  }

  private static PendingBuild describePendingBuild(
      ClusterView view, BuildKey key, BuildProgress build, BitSet missing, long nowNanos) {
    long missingBytes = missing.stream().mapToLong(build::getPartitionBytes).sum();
    long earliestMillis = Long.MAX_VALUE;
    long targetMillis = view.assignment().isActivated(key) ? REPLICA_TARGET_MILLIS : Long.MAX_VALUE;
    long floorMillis = Long.MAX_VALUE;
    boolean isUrgent = view.assignment().lacksReplicaInZone(key, missing);
    for (ServerAssignment.AssignedVersion version : view.assignment().getVersions(key)) {
      Long remainingMillis =
          view.leases()
              .getDeadlineRemainingMillis(key.table(), version.routing().version(), nowNanos);
      if (remainingMillis != null) {
        earliestMillis = Math.min(earliestMillis, remainingMillis);
        long slackMillis = view.leases().getSlackMillis(key.table(), version.routing().version());
        targetMillis = Math.min(targetMillis, computeTargetMillis(remainingMillis, slackMillis));
        floorMillis =
            Math.min(
                floorMillis,
                computeTargetMillis(remainingMillis, slackMillis / FLOOR_SLACK_DIVISOR));
        isUrgent |= version.routing().fields().getValue(VersionRouting.IS_URGENT);
      }
    }
    return new PendingBuild(
        key,
        Math.max(0, missingBytes - build.getPartialBytes()),
        earliestMillis,
        targetMillis,
        floorMillis,
        view.assignment().getVersions(key).stream()
            .noneMatch(version -> version.routing().isPublished()),
        isUrgent);
  }

  /**
   * Returns the time until only {@code slackMillis} remain. After that, it grows with the delay, so
   * the last bytes of a download do not slow down and a download that is stuck does not hold the
   * rate high.
   */
  private static long computeTargetMillis(long remainingMillis, long slackMillis) {
    long targetMillis = remainingMillis - slackMillis;
    return targetMillis > 0 ? targetMillis : Math.min(-targetMillis / 8, remainingMillis / 2);
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the end of a swap by work stealing. A server that will finish well after nine tenths of
 * the fleet gives missing partitions to servers of its group that are about to be idle. Unlike a
 * straggler's, such a partition changes its owner at once, so it is downloaded only once.
 *
 * <p>A move costs the partition's patch, and often a move back by the {@link Rebalancer}. So the
 * spread among the other nine tenths is tolerated.
 */
public final class TailBalancer {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final int MAX_MOVES_PER_RUN = 1_000;
  private static final double REFERENCE_QUANTILE = 0.9;

  /** A server may finish this share of its download time after the reference. */
  private static final double TOLERATED_DELAY_RATIO = 0.05;

  /** A move takes about this long to reach both servers. */
  private static final long MOVE_DELAY_MILLIS = 1_000;

  /** Covers a target's loss of speed, from a missing patch base or a machine that it shares. */
  private static final double TARGET_TIME_MARGIN = 1.5;

  private static final long REBALANCE_DELAY_MILLIS = 60_000;

  private final Cluster cluster;
  private long lastRunMillis = Timing.DISTANT_PAST;

  public TailBalancer(Cluster cluster) {
    this.cluster = cluster;
  }

  public void moveLateDownloads() {
    if (cluster.nowMillis - lastRunMillis < INTERVAL_MILLIS) {
      return;
    }
    lastRunMillis = cluster.nowMillis;
    List<Server> servers =
        cluster.fleet.getServers().stream()
            .filter(server -> server.isEligible() && server.zone.isActive())
            .toList();
    if (servers.stream().noneMatch(TailBalancer::canOffloadDownloads)) {
      return;
    }
    long[] swapMillis =
        servers.stream().mapToLong(TailBalancer::predictSwapMillis).sorted().toArray();
    long referenceMillis = swapMillis[(int) Math.ceil(REFERENCE_QUANTILE * swapMillis.length) - 1];
    PriorityQueue<Server> sources =
        new PriorityQueue<>(orderBy(TailBalancer::predictSwapMillis).reversed());
    servers.stream()
        .filter(server -> canOffloadDownloads(server) && isLate(server, referenceMillis))
        .forEach(sources::add);
    int moveCount = 0;
    while (moveCount < MAX_MOVES_PER_RUN && !sources.isEmpty()) {
      Server source = sources.remove();
      if (movePartition(source)) {
        moveCount++;
        if (isLate(source, referenceMillis)) {
          sources.add(source);
        }
      }
    }
  }

  /** Returns how long the server would take for its downloads and {@code extraBytes} more. */
  static long predictFinishMillis(Server server, long extraBytes) {
    return predictMillis(server, server.allocations.sumDownloadBytes(Long.MAX_VALUE) + extraBytes);
  }

  private static long predictSwapMillis(Server server) {
    return predictMillis(
        server,
        server.allocations.getAll().stream()
            .filter(allocation -> allocation.placement.getRole().isSwapping())
            .mapToLong(Allocation::getExpectedDownloadBytes)
            .sum());
  }

  private static long predictMillis(Server server, long bytes) {
    Long rate = server.progress.findLatestBytesPerSecond();
    long bytesPerSecond =
        rate != null
            ? rate
            : Math.min(server.getPacedBytesPerSecond(), Server.ASSUMED_TRANSFER_BYTES_PER_SECOND);
    return bytes * 1000 / Math.max(1, bytesPerSecond);
  }

  /** The rate must have been measured on the present work. */
  private static boolean canOffloadDownloads(Server server) {
    return server.zone.isReachable
        && !server.zone.isUnstable
        && !server.progress.isIdle()
        && !server.progress.isStraggler
        && server.progress.findBytesPerSecond() != null;
  }

  private static boolean isLate(Server server, long referenceMillis) {
    return predictSwapMillis(server) - referenceMillis
        > TOLERATED_DELAY_RATIO * (server.progress.getBusyMillis() + referenceMillis);
  }

  /** Returns whether it found a partition, and a server that would finish it sooner. */
  private boolean movePartition(Server source) {
    PartitionAssignment assignment = findLastDownload(source);
    Server target = assignment == null ? null : findTarget(source.group, assignment.getSizeBytes());
    if (assignment == null
        || target == null
        || MOVE_DELAY_MILLIS
                + TARGET_TIME_MARGIN * predictFinishMillis(target, assignment.getSizeBytes())
            >= predictSwapMillis(source)) {
      return false;
    }
    if (cluster.nowMillis >= source.progress.rebalanceStartMillis) {
      cluster.events.addInfo(
          "Server %s would finish its downloads late, so others of its group take over some",
          source.id);
    }
    source.progress.rebalanceStartMillis = cluster.nowMillis + REBALANCE_DELAY_MILLIS;
    Allocation owner = assignment.getOwner();
    source.progress.creditBytes(Math.min(assignment.getSizeBytes(), getPartialBytes(owner)));
    assignment.addCandidate(target, true);
    assignment.removeReplica(owner);
    return true;
  }

  /** Returns a partition of the build that has the fewest bytes in partial files, or null. */
  private static @Nullable PartitionAssignment findLastDownload(Server server) {
    PartitionAssignment best = null;
    long bestPartialBytes = Long.MAX_VALUE;
    for (Allocation allocation : server.allocations.getAll()) {
      long partialBytes = getPartialBytes(allocation);
      if (allocation.placement.getRole().isSwapping() && partialBytes <= bestPartialBytes) {
        PartitionAssignment assignment = allocation.findLastPendingAssignment();
        if (assignment != null) {
          best = assignment;
          bestPartialBytes = partialBytes;
        }
      }
    }
    return best;
  }

  private static long getPartialBytes(Allocation allocation) {
    return allocation.getPendingBytes() - allocation.getRemainingBytes();
  }

  /** Only a short queue counts as spare room, because rates change. */
  private @Nullable Server findTarget(ReplicaGroup group, long sizeBytes) {
    return group.servers.stream()
        .filter(server ->
            server.isEligible()
                && !server.progress.isStraggler
                && cluster.nowMillis >= server.progress.moveBackoffEndMillis
                && predictFinishMillis(server, 0) < 2 * INTERVAL_MILLIS
                && DiskSpace.canStorePartition(server, sizeBytes))
        .min(orderBy(server -> predictFinishMillis(server, sizeBytes)))
        .orElse(null);
  }

  private static Comparator<Server> orderBy(ToLongFunction<Server> key) {
    return Comparator.comparingLong(key).thenComparingInt(server -> server.number);
  }
}

package io.flipstore.reconciler.rollout;

import io.flipstore.control.admin.PublishRequest;
import io.flipstore.control.status.PublishResult;
import io.flipstore.control.status.PublishResult.State;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlan;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.service.ByteSize;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Decides whether a publish can start now, must wait, or can never meet its deadline. */
final class Admission {
  /** An answer, and the plan to apply if the answer is {@link State#ADMISSIBLE}. */
  record Decision(PublishResult result, @Nullable CapacityPlan plan) {}

  private record Evaluation(State state, @Nullable String reason) {}

  private final Cluster cluster;
  private final CapacityPlanner capacity;

  Admission(Cluster cluster, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.capacity = capacity;
  }

  /**
   * Evaluates a request without changing anything.
   *
   * @param earlierRequests the answers to the requests that have waited longer than this one
   */
  Decision decideAdmission(
      PublishRequest request, BuildDescription build, List<PublishResult> earlierRequests) {
    String rejection = PublishChecks.findRejection(cluster, request, build);
    String reason = rejection != null ? rejection : findFleetWait();
    if (reason != null) {
      return new Decision(
          new PublishResult(
              request.table(),
              build.buildId(),
              rejection != null ? State.REJECTED : State.WAITING,
              null,
              reason,
              0,
              0,
              0),
          null);
    }
    CapacityPlan plan = capacity.planBuild(request.table(), build);
    Map<Server, Long> addedBytes = plan.computeAddedBytes();
    LongSummaryStatistics sizes =
        addedBytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    long bytesPerServer = Math.max(0, sizes.getMax());
    Set<BuildId> supersededBuilds = capacity.getSupersededBuilds(request.table());
    long aloneMillis = estimateMillis(server -> addedBytes.getOrDefault(server, 0L));
    long totalMillis =
        estimateMillis(server ->
            addedBytes.getOrDefault(server, 0L) + getCompetingBytes(server, supersededBuilds));
    long budgetMillis = cluster.timing.getTransferBudgetMillis(cluster.timing.leaseMillis);
    Evaluation evaluation =
        aloneMillis > budgetMillis
            ? new Evaluation(
                State.REJECTED,
                "downloading %s per server takes about %d s at the servers' transfer rate, but the swap deadline allows %d s; add servers, or raise the rate or swap.deadline"
                    .formatted(
                        ByteSize.format(bytesPerServer), aloneMillis / 1000, budgetMillis / 1000))
            : evaluatePlan(plan, aloneMillis, totalMillis, earlierRequests);
    return new Decision(
        new PublishResult(
            request.table(),
            build.buildId(),
            evaluation.state(),
            null,
            evaluation.reason(),
            sizes.getSum(),
            bytesPerServer,
            totalMillis + capacity.estimateFlipMillis()),
        plan);
  }

  private Evaluation evaluatePlan(
      CapacityPlan plan, long aloneMillis, long totalMillis, List<PublishResult> earlierRequests) {
    String table = plan.placement().table;
    String wait = findTableWait(table, totalMillis);
    if (wait == null && !plan.fullGroups().isEmpty() && mayGainSpace(plan)) {
      wait = "waiting for disk space in " + plan.fullGroups().getFirst();
    }
    if (wait == null && plan.shortage() != null) {
      return new Evaluation(State.REJECTED, plan.shortage());
    }
    if (wait == null
        && aloneMillis > 0
        && totalMillis > cluster.timing.getTransferBudgetMillis(cluster.timing.leaseMillis)) {
      wait =
          "waiting for bandwidth: with the downloads in progress it would take about %d s"
              .formatted(totalMillis / 1000);
    }
    for (PublishResult earlier : earlierRequests) {
      // A build that takes less than a turn cannot starve an earlier request of another table.
      if (wait == null
          && (earlier.table().equals(table)
              || (aloneMillis > cluster.timing.turnMillis && !isSwapping(earlier.table())))) {
        wait = "waiting behind an earlier publish of table " + earlier.table();
      }
    }
    return new Evaluation(wait == null ? State.ADMISSIBLE : State.WAITING, wait);
  }

  private @Nullable String findFleetWait() {
    if (!cluster.isSoftStateRebuilt
        || cluster.fleet.getServers().stream()
            .noneMatch(server -> server.isEligible() && server.zone.isReachable)) {
      return "waiting for servers to report to the coordinator";
    }
    return cluster.fleet.isSettled(cluster.nowMillis, cluster.settings.settleTime())
        ? null
        : "waiting for servers to finish joining";
  }

  private @Nullable String findTableWait(String tableName, long totalMillis) {
    Table table = cluster.tables.get(tableName);
    if (table == null) {
      return null;
    }
    for (Version version : table.getPlacedVersions().reversed()) {
      if (version.isPending() && !canSupersede(version, totalMillis)) {
        return "waiting for the swap to version " + version.number + " to finish";
      }
    }
    return null;
  }

  private boolean canSupersede(Version version, long totalMillis) {
    return switch (version.getStage()) {
      case STAGING ->
          !version.isRollback()
              && totalMillis + capacity.estimateFlipMillis()
                  <= cluster.timing.getTransferBudgetMillis(
                      LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis);
      // A swap that waits only for unreachable zones must not block the table until its deadline.
      case ACTIVE -> {
        List<Zone> laggingZones =
            cluster.fleet.getZones().stream()
                .filter(zone ->
                    version.table.getActiveVersions().getOrDefault(zone.name, 0L) < version.number)
                .toList();
        yield !laggingZones.isEmpty() && laggingZones.stream().noneMatch(zone -> zone.isReachable);
      }
      case RESERVED, RETAINED, REMOVED -> false;
    };
  }

  /**
   * Space returns when a swap retires its old version, or when an unresponsive server reports
   * again.
   */
  private boolean mayGainSpace(CapacityPlan plan) {
    return cluster.tables.keySet().stream()
            .anyMatch(table -> !table.equals(plan.placement().table) && isSwapping(table))
        || (plan.shortage() != null
            && plan.fullGroups().stream()
                .anyMatch(group ->
                    group.zone.isReachable
                        && group.servers.stream()
                            .anyMatch(server -> server.isExpected() && !server.isEligible())));
  }

  private boolean isSwapping(String tableName) {
    Table table = cluster.tables.get(tableName);
    return table != null && table.hasPendingVersion();
  }

  private static long getCompetingBytes(Server server, Set<BuildId> supersededBuilds) {
    if (server.progress.isStraggler) {
      return 0; // Other servers have been given its work.
    }
    long bytes = server.allocations.getAdmittedBytes();
    for (BuildId buildId : supersededBuilds) {
      Allocation allocation = server.allocations.findAllocation(buildId);
      bytes -= allocation == null ? 0 : allocation.getPendingBytes();
    }
    return bytes;
  }

  private long estimateMillis(ToLongFunction<Server> bytes) {
    return capacity.estimateTransferMillis(
        server -> bytes.applyAsLong(server) * 1000 / server.getMaxTransferBytesPerSecond());
  }
}

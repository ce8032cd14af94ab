package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlan;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.placement.RetainedFiles;
import io.flipstore.runtime.ByteSize;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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
      DatasetPublishRequest request,
      NavigableMap<String, BuildDescription> builds,
      List<PublishResult> earlierRequests) {
    String rejection = PublishChecks.findRejection(cluster, request, builds);
    String reason = rejection != null ? rejection : findFleetWait();
    if (reason != null) {
      return new Decision(
          request.createResult(rejection != null ? State.REJECTED : State.WAITING, reason), null);
    }
    Set<BuildId> buildIds = Set.copyOf(request.builds().values());
    Set<BuildId> supersededBuilds = capacity.getSupersededBuilds(request.dataset());
    CapacityPlan plan = capacity.planBuilds(builds, buildIds, supersededBuilds);
    Map<Server, Long> addedBytes = plan.computeAddedBytes();
    LongSummaryStatistics sizes =
        addedBytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    long bytesPerServer = Math.max(0, sizes.getMax());

    // Servers download staged builds last, so those take no bandwidth from a swap.
    Set<BuildId> ignoredBuilds = new HashSet<>(supersededBuilds);
    cluster.placements.keySet().stream().filter(capacity::isOnlyStaged).forEach(ignoredBuilds::add);
    ignoredBuilds.removeAll(buildIds);
    long aloneMillis = estimateMillis(server -> addedBytes.getOrDefault(server, 0L));
    long totalMillis =
        estimateMillis(server ->
            addedBytes.getOrDefault(server, 0L) + getCompetingBytes(server, ignoredBuilds));
    boolean needsDownload =
        aloneMillis > 0 || estimateMillis(server -> getPendingBytes(server, buildIds)) > 0;
    long budgetMillis = cluster.timing.getTransferBudgetMillis(cluster.timing.leaseMillis);
    Evaluation evaluation =
        aloneMillis > budgetMillis
            ? new Evaluation(
                State.REJECTED,
                "downloading %s per server takes about %d s at the servers' transfer rate, but the swap deadline allows %d s; stage the build first, add servers, or raise the rate or swap.deadline"
                    .formatted(
                        ByteSize.format(bytesPerServer), aloneMillis / 1000, budgetMillis / 1000))
            : evaluatePlan(
                request, plan, aloneMillis, needsDownload ? totalMillis : 0, earlierRequests);
    long pacedMillis =
        capacity.estimateTransferMillis(
            server -> addedBytes.getOrDefault(server, 0L) * 1000 / server.getPacedBytesPerSecond());
    long expectedMillis =
        request.isUrgent()
            ? totalMillis
            : Math.max(totalMillis, Math.min(pacedMillis, cluster.timing.deadlineMillis / 2));
    return new Decision(
        new PublishResult(
            builds.firstKey(),
            builds.firstEntry().getValue().buildId(),
            evaluation.state(),
            null,
            evaluation.reason(),
            sizes.getSum(),
            bytesPerServer,
            (needsDownload ? expectedMillis : 0) + capacity.estimateFlipMillis()),
        plan);
  }

  /** Evaluates a stage request, which has no deadline and so needs only disk space. */
  Decision decideStaging(String table, BuildDescription build, Set<BuildId> replacedBuilds) {
    NavigableMap<String, BuildDescription> builds = new TreeMap<>(Map.of(table, build));
    String rejection = PublishChecks.findPlacementRejection(cluster, table, build);
    rejection = rejection != null ? rejection : ColumnLimit.findRejection(cluster, builds);
    String reason = rejection != null ? rejection : findFleetWait();
    if (reason != null) {
      return new Decision(
          PublishResult.create(
              table, build.buildId(), rejection != null ? State.REJECTED : State.WAITING, reason),
          null);
    }
    CapacityPlan plan = capacity.planBuilds(builds, Set.of(build.buildId()), replacedBuilds);
    Evaluation evaluation =
        requireNonNullElse(evaluateSpace(plan), new Evaluation(State.STAGED, null));
    return new Decision(
        PublishResult.create(table, build.buildId(), evaluation.state(), evaluation.reason()),
        plan);
  }

  private Evaluation evaluatePlan(
      DatasetPublishRequest request,
      CapacityPlan plan,
      long aloneMillis,
      long totalMillis,
      List<PublishResult> earlierRequests) {
    Dataset dataset = cluster.findDataset(request.dataset());
    for (DatasetVersion version :
        dataset == null ? List.<DatasetVersion>of() : dataset.getPlacedVersions().reversed()) {
      if (version.isPending() && !canSupersede(version, request, totalMillis)) {
        return new Evaluation(
            State.WAITING, "waiting for the swap to version " + version.number + " to finish");
      }
    }
    Evaluation space = evaluateSpace(plan);
    if (space != null) {
      return space;
    }
    if (totalMillis > cluster.timing.getTransferBudgetMillis(cluster.timing.leaseMillis)) {
      return new Evaluation(
          State.WAITING,
          "waiting for bandwidth: with the downloads in progress it would take about %d s"
              .formatted(totalMillis / 1000));
    }
    for (PublishResult earlier : earlierRequests) {
      Dataset other = cluster.findDataset(earlier.table());
      boolean isSameDataset =
          other == null ? earlier.table().equals(request.dataset()) : other.equals(dataset);
      // A build that takes less than a turn cannot starve an earlier request of another dataset.
      if (isSameDataset
          || (aloneMillis > cluster.timing.turnMillis
              && (other == null || !other.hasPendingVersion()))) {
        return new Evaluation(
            State.WAITING, "waiting behind an earlier publish of table " + earlier.table());
      }
    }
    return new Evaluation(State.ADMISSIBLE, null);
  }

  /** Returns null if the plan can be applied. */
  private @Nullable Evaluation evaluateSpace(CapacityPlan plan) {
    if (!plan.getFullGroups().isEmpty() && mayGainSpace(plan)) {

      return new Evaluation(
          State.WAITING, "waiting for disk space in " + plan.getFullGroups().getFirst());
    }
    return plan.shortage() == null ? null : new Evaluation(State.REJECTED, plan.shortage());
  }

  private @Nullable String findFleetWait() {
    if (!cluster.isSoftStateRebuilt
        || cluster.fleet.getServers().stream()
            .noneMatch(server ->
                server.isEligible() && server.zone.isReachable && server.zone.isActive())) {
      return "waiting for servers to report to the coordinator";
    }
    return cluster.fleet.isSettled(cluster.nowMillis, cluster.settings.settleTime())
        ? null
        : "waiting for servers to finish joining";
  }

  private boolean canSupersede(
      DatasetVersion version, DatasetPublishRequest request, long totalMillis) {
    return switch (version.getState()) {
      // A request that omits a table of the pending publish would discard that table's new build.
      case STAGING ->
          !version.isExpedited()
              && version.kind != VersionKind.JOIN
              && version.getTableVersions().stream()
                  .allMatch(pending ->
                      pending.publication.isCarried()
                          || request.builds().containsKey(pending.table.name))
              && totalMillis + capacity.estimateFlipMillis()
                  <= cluster.timing.getTransferBudgetMillis(
                      LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis);
      case ACTIVE ->
          Rollout.waitsOnlyForUnreachableZones(cluster, version)
              && (!version.isAwaitingClients() || forcesAwaitedTables(request, version));

      case RESERVED, RETAINED, REMOVED -> false;
    };
  }

  /** A build that a request only carries must still be evaluated. */
  private static boolean forcesAwaitedTables(
      DatasetPublishRequest request, DatasetVersion version) {
    return request.isForced()
        && version.getTableVersions().stream()
            .filter(pending -> pending.isAwaitingClients)
            .allMatch(pending -> request.builds().containsKey(pending.table.name));
  }

  /**
   * Space returns when a swap retires its old version, when an unresponsive server reports again,
   * or when a disk recovers.
   */
  private boolean mayGainSpace(CapacityPlan plan) {
    return cluster.datasets.values().stream().anyMatch(Dataset::hasPendingVersion)
        || (plan.shortage() != null
            && plan.getFullGroups().stream()
                .anyMatch(group ->
                    group.zone.isReachable
                        && group.servers.stream()
                            .anyMatch(server ->
                                server.isExpected()
                                    && (!server.isEligible()
                                        || RetainedFiles.mayRegainDisk(server)))));
  }

  private static long getCompetingBytes(Server server, Set<BuildId> ignoredBuilds) {
    if (server.progress.isStraggler) {
      return 0; // Other servers have been given its work.
    }
    return server.allocations.getAdmittedBytes() - getPendingBytes(server, ignoredBuilds);
  }

  private static long getPendingBytes(Server server, Set<BuildId> builds) {
    long bytes = 0;
    for (BuildId buildId : builds) {
      Allocation allocation = server.allocations.findAllocation(buildId);
      bytes += allocation == null ? 0 : allocation.getPendingBytes();
    }
    return bytes;
  }

  private long estimateMillis(ToLongFunction<Server> bytes) {
    return capacity.estimateTransferMillis(
        server -> bytes.applyAsLong(server) * 1000 / server.getMaxTransferBytesPerSecond());
  }
}

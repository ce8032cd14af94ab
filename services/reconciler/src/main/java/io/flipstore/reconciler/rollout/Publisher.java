package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.control.admin.PublishRequest;
import io.flipstore.control.status.PublishResult;
import io.flipstore.control.status.PublishResult.State;
import io.flipstore.control.status.VersionKind;
import io.flipstore.control.status.VersionStage;
import io.flipstore.protocol.Limits;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns publish requests into reserved versions. A request that must wait is kept, in memory only,
 * for as long as its sender repeats it.
 */
public final class Publisher {
  private static final long REQUEST_TIMEOUT_MILLIS = 15_000;

  private record RequestKey(String table, String idempotencyKey) {}

  private record WaitingRequest(
      PublishResult result, long requestedAtMillis, long lastSeenMillis) {}

  private final Cluster cluster;
  private final CapacityPlanner capacity;
  private final Admission admission;
  private final SwapProgress progress;
  private final Map<RequestKey, WaitingRequest> queue = new LinkedHashMap<>();

  public Publisher(Cluster cluster, CapacityPlanner capacity, SwapProgress progress) {
    this.cluster = cluster;
    this.capacity = capacity;
    this.progress = progress;
    admission = new Admission(cluster, capacity);
  }

  public PublishResult publishBuild(PublishRequest request, BuildDescription build) {
    RequestKey key =
        new RequestKey(Limits.checkTableName(request.table()), request.idempotencyKey());
    Version existing = findExistingVersion(request);
    if (existing != null) {
      queue.remove(key);
      return describeVersion(existing);
    }
    Admission.Decision decision = admission.decideAdmission(request, build, getRequestsBefore(key));
    WaitingRequest waiting = queue.get(key);
    long requestedAtMillis =
        waiting != null ? waiting.requestedAtMillis() : cluster.clock.getEpochMillis();
    PublishResult result = decision.result();
    if (result.state() == State.WAITING) {
      queue.put(key, new WaitingRequest(result, requestedAtMillis, cluster.nowMillis));
      return result;
    }
    queue.remove(key);
    if (result.state() == State.REJECTED) {
      cluster.events.addWarning(
          "Refused build %s of table %s: %s",
          build.buildId(), request.table(), requireNonNull(result.reason()));
      return result;
    }
    capacity.applyPlan(requireNonNull(decision.plan()));
    Table table = cluster.getOrCreateTable(request.table());
    Version version =
        table.reserveVersion(
            new Publication(
                table.name,
                table.getNextVersionNumber(),
                build.toSummary(),
                VersionKind.PUBLISH,
                request.idempotencyKey(),
                request.isForced(),
                request.dataTimeMillis(),
                requestedAtMillis));
    version.initialDeadlineMillis = cluster.nowMillis + cluster.timing.leaseMillis;
    cluster.updatePlacementRoles();
    return describeVersion(version);
  }

  public PublishResult dryRunPublish(PublishRequest request, BuildDescription build) {
    return admission.decideAdmission(request, build, getWaitingRequests()).result();
  }

  public List<PublishResult> getWaitingRequests() {
    return queue.values().stream().map(WaitingRequest::result).toList();
  }

  public void expireRequests() {
    queue
        .values()
        .removeIf(request -> cluster.nowMillis - request.lastSeenMillis() > REQUEST_TIMEOUT_MILLIS);
  }

  public PublishResult describeVersion(Version version) {
    boolean isRemoved = version.getStage() == VersionStage.REMOVED;
    if (isRemoved && !version.wasPublished()) {
      return new PublishResult(
          version.table.name,
          version.buildId,
          State.REJECTED,
          null,
          version.toRecord().reason(),
          0,
          0,
          0);
    }
    Collection<Allocation> allocations =
        isRemoved ? List.of() : cluster.getPlacement(version).getAllocations();
    LongSummaryStatistics sizes =
        allocations.stream().mapToLong(Allocation::getAssignedBytes).summaryStatistics();
    return new PublishResult(
        version.table.name,
        version.buildId,
        version.wasPublished() ? State.PUBLISHED : State.RESERVED,
        version.number,
        null,
        sizes.getSum(),
        Math.max(0, sizes.getMax()),
        version.isPending() ? progress.estimateRemainingMillis(version) : 0);
  }

  /** Returns the version that this request made, or the newest one if it has the same build. */
  private @Nullable Version findExistingVersion(PublishRequest request) {
    Table table = cluster.tables.get(request.table());
    if (table == null) {
      return null;
    }
    Version version = table.findByIdempotencyKey(request.idempotencyKey());
    List<Version> placed = table.getPlacedVersions();
    return version == null
            && !placed.isEmpty()
            && placed.getLast().buildId.equals(request.buildId())
        ? placed.getLast()
        : version;
  }

  private List<PublishResult> getRequestsBefore(RequestKey key) {
    return queue.entrySet().stream()
        .takeWhile(entry -> !entry.getKey().equals(key))
        .map(entry -> entry.getValue().result())
        .toList();
  }
}

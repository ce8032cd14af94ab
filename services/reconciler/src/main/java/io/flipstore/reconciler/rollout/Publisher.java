package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns publish requests into reserved versions. A request that must wait is kept, in memory only,
 * for as long as its sender repeats it.
 */
public final class Publisher {
  private static final long REQUEST_TIMEOUT_MILLIS = 15_000;

  private record RequestKey(Set<String> tables, String idempotencyKey) {}

  private record WaitingRequest(
      PublishResult result,
      Map<String, BuildId> builds,
      long requestedAtMillis,
      long lastSeenMillis) {}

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

  public PublishResult publishBuilds(
      DatasetPublishRequest request, NavigableMap<String, BuildDescription> builds) {
    checkMembership(request);
    RequestKey key = new RequestKey(builds.keySet(), request.idempotencyKey());
    Version existing = findByIdempotencyKey(builds.navigableKeySet(), request.idempotencyKey());
    if (existing != null) {
      queue.remove(key);
      return describePublish(existing);
    }
    List<Version> unchanged = findUnchangedVersions(request);
    if (!unchanged.isEmpty()) {
      queue.remove(key);
      return publishUnchanged(request, builds, unchanged);
    }

    Admission.Decision decision =
        admission.decideAdmission(request, builds, getRequestsBefore(key));
    WaitingRequest waiting = queue.get(key);
    long requestedAtMillis =
        waiting != null ? waiting.requestedAtMillis() : cluster.clock.getEpochMillis();
    PublishResult result = decision.result();
    if (result.state() == State.WAITING) {
      queue.put(
          key, new WaitingRequest(result, request.builds(), requestedAtMillis, cluster.nowMillis));
      recordUnfinishedPublish(request);
      return result;
    }
    queue.remove(key);
    if (result.state() == State.REJECTED) {
      recordRejection(request.builds(), requireNonNull(result.reason()));
      return result;
    }
    capacity.applyPlan(requireNonNull(decision.plan()));
    Table firstTable = cluster.getOrCreateTable(builds.firstKey());
    Dataset dataset = firstTable.getDataset();
    request.builds().forEach((name, buildId) -> recordAdmission(cluster.getTable(name), buildId));
    DatasetVersion version =
        dataset.reserveVersion(createPublications(dataset, request, builds, requestedAtMillis));
    version.initialDeadlineMillis = cluster.nowMillis + cluster.timing.leaseMillis;
    cluster.updatePlacementRoles();
    return describeVersion(firstTable.getVersion(version.number));
  }

  /** Stores a failed swap that must be kept, since a later publish can hide its outcome. */
  private static void recordAdmission(Table table, BuildId buildId) {
    table.addRequestedBuild(buildId);
    if (table.toRecord().keepsFailedPublish(buildId)) {
      table.setLastRejection(table.toRecord().findFailedPublish());
    }
  }

  /** Gives the request's key to the version that already has its builds, if the checks pass. */
  private PublishResult publishUnchanged(
      DatasetPublishRequest request,
      NavigableMap<String, BuildDescription> builds,
      List<Version> versions) {
    Version first = versions.getFirst();
    // A command that is run again has a new default key, and the condition of its first run.
    boolean isRerun =
        isConditionOf(request.ifVersion(), VersionOrigins.findOrigin(first.datasetVersion));
    String rejection =
        PublishChecks.findRejection(
            cluster, isRerun ? request.withIfVersion(first.number) : request, builds);
    if (rejection != null) {
      recordRejection(request.builds(), rejection);
      return request.createResult(State.REJECTED, rejection);
    }
    versions.forEach(version -> version.addAliasKey(request.idempotencyKey()));
    cluster.requestRevision();
    return describeVersion(first);
  }

  /** Returns whether {@code ifVersion} names the last undropped version before that publish. */
  private static boolean isConditionOf(@Nullable Long ifVersion, DatasetVersion version) {
    return ifVersion != null
        && version.kind == VersionKind.PUBLISH
        && version.getDataset().getVersions().stream()
            .filter(older ->
                older.number < version.number
                    && older.wasPublished()
                    && !older.getTableVersions().isEmpty())
            .reduce((_, later) -> later)
            .map(preceding -> VersionOrigins.hasSameOrigin(ifVersion, preceding))
            .orElse(ifVersion == 0);
  }

  /** Throws unless each table of the request is in its dataset, or is a new lone table. */
  public void checkMembership(DatasetPublishRequest request) {
    for (String table : request.builds().keySet()) {
      if (table.equals(request.dataset()) && cluster.findDataset(table) == null) {
        continue;
      }
      Dataset dataset = cluster.getDataset(request.dataset());
      if (!dataset.getTableNames().contains(table)) {
        throw new AdminException(
            AdminException.Code.REJECTED,
            "Dataset '%s' has no table '%s'; 'flipstore dataset create' adds tables"
                .formatted(dataset.name, table));
      }
    }
  }

  /** Marks the last swap of the existing tables among {@code builds} as failed. */
  public void recordRejection(Map<String, BuildId> builds, String reason) {
    builds.forEach((name, buildId) -> {
      cluster.events.addWarning("Refused build %s of table %s: %s", buildId, name, reason);
      Table table = cluster.tables.get(name);
      if (table == null) {
        return;
      }
      table.addRequestedBuild(buildId);
      if (!table.toRecord().keepsFailedPublish(buildId) && !table.isPossiblyDropped()) {
        table.setLastRejection(
            new PublishRejection(buildId, reason, cluster.clock.getEpochMillis()));
      }
    });
  }

  /** Lets a publish without a decision count as failed, also for a later leader. */
  public void recordUnfinishedPublish(DatasetPublishRequest request) {
    request
        .builds()
        .forEach((name, buildId) -> {
          Table table = cluster.tables.get(name);
          if (table == null
              || table.findByIdempotencyKey(VersionKind.PUBLISH, request.idempotencyKey())
                  != null) {
            return;
          }
          table.addRequestedBuild(buildId);
          PublishRejection failure = table.toRecord().findFailedPublish();
          if (failure == null
              || (!TableRecord.isSetByRestore(failure)
                  && !failure.buildId().equals(buildId)
                  && !table.toRecord().keepsFailedPublish(buildId))) {
            table.setLastRejection(
                new PublishRejection(
                    buildId, TableRecord.UNFINISHED_REASON, cluster.clock.getEpochMillis()));
          }
        });
  }

  private List<Publication> createPublications(
      Dataset dataset,
      DatasetPublishRequest request,
      Map<String, BuildDescription> builds,
      long requestedAtMillis) {
    long number = cluster.getNextVersionNumber(dataset);
    List<Publication> publications = new ArrayList<>();
    builds.forEach((name, build) -> {
      Table table = cluster.getTable(name);
      publications.add(
          new Publication(
              name,
              number,
              build.toSummary(),
              VersionKind.PUBLISH,
              request.idempotencyKey(),
              request.isForced(),
              request.dataTimeMillis(),
              requestedAtMillis,
              dataset.findExplicitName(),
              false,
              table.isStaged(build.buildId())
                  ? requireNonNull(table.findStagedBuild()).requestedAtMillis()
                  : null,
              request.dataTimeMillis() == null
                  ? PublishChecks.findLatestDataTimeMillis(table)
                  : null,
              request.isUrgent()));
    });
    for (Version live : dataset.getLiveVersions()) {
      if (!builds.containsKey(live.table.name)) {
        publications.add(
            live.publication.copyToVersion(
                dataset.findExplicitName(), number, VersionKind.PUBLISH, "", requestedAtMillis));
      }
    }
    return publications;
  }

  public PublishResult dryRunPublish(
      DatasetPublishRequest request, NavigableMap<String, BuildDescription> builds) {
    checkMembership(request);
    return admission
        .decideAdmission(request, builds, getWaitingRequests())
        .result()
        .withChanges(ContentChecks.describeChanges(cluster, builds));
  }

  /** Returns one result for each table of each waiting request. */
  public List<PublishResult> getWaitingRequests() {
    List<PublishResult> results = new ArrayList<>();
    for (WaitingRequest request : queue.values()) {
      request
          .builds()
          .forEach((table, buildId) -> results.add(request.result().withBuild(table, buildId)));
    }
    return results;
  }

  /** A request that its sender abandoned is a failed publish of each table without a later one. */
  public void expireRequests() {
    for (Iterator<WaitingRequest> requests = queue.values().iterator(); requests.hasNext(); ) {
      WaitingRequest request = requests.next();
      if (cluster.nowMillis - request.lastSeenMillis() > REQUEST_TIMEOUT_MILLIS) {
        requests.remove();
        Map<String, BuildId> builds = new TreeMap<>(request.builds());
        builds.keySet().removeIf(table -> hasPublishSince(table, request.requestedAtMillis()));
        recordRejection(
            builds, "the request was abandoned while it waited: " + request.result().reason());
      }
    }
  }

  private boolean hasPublishSince(String tableName, long epochMillis) {
    return Stream.ofNullable(cluster.tables.get(tableName))
        .flatMap(table -> table.getVersions().stream())
        .map(version -> version.publication)
        .anyMatch(publication ->
            !publication.isCarried() && publication.requestedAtMillis() >= epochMillis);
  }

  /** Describes a publish by a table that it named and that has not been dropped, if one is left. */
  public PublishResult describePublish(Version version) {
    return describeVersion(
        !version.isDropped()
            ? version
            : version.datasetVersion.getTableVersions().stream()
                .filter(other -> !other.publication.isCarried())
                .findFirst()
                .orElse(version));
  }

  public PublishResult describeVersion(Version version) {
    DatasetVersion shared = version.datasetVersion;
    boolean isRemoved = shared.getState() == VersionState.REMOVED;
    if (isRemoved && !shared.wasPublished()) {
      return PublishResult.create(
          version.table.name,
          version.buildId,
          State.REJECTED,
          requireNonNullElse(version.toRecord().reason(), "the table was dropped"));
    }
    Map<Server, Long> bytesByServer = new HashMap<>();
    for (Version placed : isRemoved ? List.<Version>of() : shared.getTableVersions()) {
      for (Allocation allocation : cluster.getPlacement(placed).getAllocations()) {
        bytesByServer.merge(allocation.server, allocation.getAssignedBytes(), Long::sum);
      }
    }
    LongSummaryStatistics sizes =
        bytesByServer.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return new PublishResult(
        version.table.name,
        version.buildId,
        shared.wasPublished() ? State.PUBLISHED : State.RESERVED,
        version.number,
        null,
        sizes.getSum(),
        Math.max(0, sizes.getMax()),
        version.isPending() ? progress.estimateRemainingMillis(shared) : 0);
  }

  /** Returns the first table's part of the version that an earlier request with this key made. */
  public @Nullable Version findByIdempotencyKey(
      NavigableSet<String> tables, String idempotencyKey) {
    List<Version> versions =
        tables.stream()
            .flatMap(name -> Stream.ofNullable(cluster.tables.get(name)))
            .flatMap(table ->
                Stream.ofNullable(table.findByIdempotencyKey(VersionKind.PUBLISH, idempotencyKey)))
            .toList();
    if (versions.isEmpty()) {
      return null;
    }
    Version first = versions.getFirst();
    if (versions.stream()
            .filter(version -> version.datasetVersion.equals(first.datasetVersion))
            .count()
        < tables.size()) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "The idempotency key belongs to " + first + ", whose publish named other tables");
    }
    return first;
  }

  /**
   * Returns the named tables' parts of the newest version, if the request would change nothing in
   * them and they can store its key. Otherwise the request needs a version of its own.
   */
  private List<Version> findUnchangedVersions(DatasetPublishRequest request) {
    Dataset dataset = cluster.findDataset(request.dataset());
    if (dataset == null || dataset.getPlacedVersions().isEmpty()) {
      return List.of();
    }
    Long dataTimeMillis = request.dataTimeMillis();
    List<Version> matches =
        dataset.getPlacedVersions().getLast().getTableVersions().stream()
            .filter(version -> version.buildId.equals(request.builds().get(version.table.name)))
            .filter(
                version -> version.getState() != VersionState.RETAINED && version.canAddAliasKey())
            .filter(version ->
                dataTimeMillis == null
                    || dataTimeMillis.equals(version.publication.dataTimeMillis()))
            .toList();
    return matches.size() == request.builds().size() ? matches : List.of();
  }

  private List<PublishResult> getRequestsBefore(RequestKey key) {
    return queue.entrySet().stream()
        .takeWhile(entry -> !entry.getKey().equals(key))
        .map(entry -> entry.getValue().result())
        .toList();
  }
}

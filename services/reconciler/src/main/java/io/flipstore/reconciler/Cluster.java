package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.membership.Fleet;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.rollout.Dataset;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.BuildDeletion;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.status.EventLog;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The leader's mutable model: the durable state together with what heartbeats have reported. */
public final class Cluster {
  public final String id;
  public final SwapSettings settings;
  public final Timing timing;
  public final ReconcilerClock clock;
  public final EventLog events;
  public final Fleet fleet;
  public final EarlierLeases earlierLeases;
  public final RemovedServers removedServers;
  public final FeatureLevel featureLevel;
  public final HistoryGaps historyGaps = new HistoryGaps(this);
  public final NavigableMap<String, Table> tables = new TreeMap<>();
  public final NavigableMap<String, Dataset> datasets = new TreeMap<>();
  public final NavigableMap<BuildId, Placement> placements = new TreeMap<>();
  public final long termStartMillis;

  /** The monotonic time of the call that is being processed. */
  public long nowMillis;

  /** The revision of the current routing. Changes made now appear in a higher one. */
  public long revision;

  /** When {@link #revision} was created. */
  public long revisionMillis;

  /** Whether this leader has listened for long enough to act on missing heartbeats. */
  public boolean isSoftStateRebuilt;

  /** Why the last probe of the bucket failed. For display only. */
  public @Nullable String bucketProblem;

  /** The routing reaches this revision at the next update, even if its content is unchanged. */
  long requestedRevision;

  final AppliedRequests appliedRequests;
  final Set<BuildDeletion> buildDeletions;
  boolean hasEndpointMarkers;
  private ClusterState state;

  Cluster(String id, long epoch, SwapSettings settings, ReconcilerClock clock, ClusterState state) {
    this.id = id;
    this.settings = settings;
    this.clock = clock;
    this.state = state;
    timing = new Timing(settings);
    events = new EventLog(clock, state.events());
    termStartMillis = clock.getMonotonicMillis();
    nowMillis = termStartMillis;
    revision = Routing.createRevision(epoch, 0);
    revisionMillis = termStartMillis;
    fleet = new Fleet(state.servers(), state.control().zoneStates(), termStartMillis);
    earlierLeases = new EarlierLeases(this, state.control());
    removedServers = new RemovedServers(this, state.control().removedServerIds());
    featureLevel = new FeatureLevel(this, state.control().featureLevel());
    appliedRequests = new AppliedRequests(state.control().appliedRequestIds());
    buildDeletions = new LinkedHashSet<>(state.control().buildDeletions());
    hasEndpointMarkers = state.control().hasEndpointMarkers();
    historyGaps.uncheckedAfterRevision = state.control().uncheckedAfterRevision();
    for (PlacementRecord record : state.placements()) {
      placements.put(record.buildId(), Placement.fromRecord(record, fleet));
    }
    state.tables().stream()
        .collect(
            Collectors.groupingBy(record -> requireNonNullElse(record.dataset(), record.name())))
        .forEach((name, records) ->
            loadDataset(name, records).recordFlip(termStartMillis, revision + 1));
    for (Table table : tables.values()) {
      if (table.hasNoLiveVersionSinceDrop()) {
        table.recordDropRevision(termStartMillis, revision + 1);
      }
      for (Version version : table.getRoutedVersions()) {
        getPlacement(version).wasActivatedBeforeTerm |= version.getState() != VersionState.STAGING;
      }
    }
    updatePlacementRoles();
  }

  /** Returns the next routing revision, which the current tick then creates. */
  public long requestRevision() {
    requestedRevision = revision + 1;
    return requestedRevision;
  }

  void readClock() {
    nowMillis = clock.getMonotonicMillis();
  }

  /**
   * Returns whether this leader is too new to tell a failed server from one that is reconnecting.
   */
  public boolean isAwaitingReports() {
    return !isSoftStateRebuilt && nowMillis - termStartMillis <= 2 * timing.serverTimeoutMillis;
  }

  public boolean isAwaitingReport(Server server) {
    return isAwaitingReports() && server.isAwaited();
  }

  public Table getTable(String name) {
    Table table = tables.get(name);
    if (table == null) {
      throw new AdminException(
          AdminException.Code.NOT_FOUND,
          datasets.containsKey(name) ? describeDatasetName(name) : "Unknown table '" + name + "'");
    }
    return table;
  }

  public Table getOrCreateTable(String name) {
    if (!tables.containsKey(name)) {
      if (datasets.containsKey(Limits.checkTableName(name))) {
        throw new AdminException(AdminException.Code.REJECTED, describeDatasetName(name));
      }
      loadDataset(
          name,
          List.of(
              new TableRecord(name, 0, false, false, TablePolicy.DEFAULTS, Map.of(), List.of())));
    }
    return getTable(name);
  }

  /** Returns the dataset that has the name {@code name}, or a table of that name. */
  public @Nullable Dataset findDataset(String name) {
    Table table = tables.get(name);
    return table == null ? datasets.get(name) : table.getDataset();
  }

  public Dataset getDataset(String name) {
    Dataset dataset = findDataset(name);
    if (dataset == null) {
      throw new AdminException(
          AdminException.Code.NOT_FOUND, "Unknown table or dataset '" + name + "'");
    }
    return dataset;
  }

  private static String describeDatasetName(String name) {
    return "'%s' is a dataset; name one of its tables".formatted(name);
  }

  private Dataset loadDataset(String name, List<TableRecord> records) {
    Dataset dataset =
        Dataset.fromRecords(name, records, termStartMillis + earlierLeases.getMaxLeaseMillis());
    datasets.put(name, dataset);
    dataset.getTables().forEach(table -> tables.put(table.name, table));
    return dataset;
  }

  /** Returns a number for the next version of {@code dataset} that no server can have seen. */
  public long getNextVersionNumber(Dataset dataset) {
    long highestVersion = dataset.getHighestVersion();
    return highestVersion == 0 ? 1 : highestVersion + HistoryGaps.countSkippedVersions(dataset) + 1;
  }

  /** Returns the placement of a version that is not {@link VersionState#REMOVED}. */
  public Placement getPlacement(Version version) {
    return requireNonNull(placements.get(version.buildId));
  }

  /** Returns the time in which a routing change reaches a server and its reply comes back. */
  public long getRoundTripMillis() {
    return 2 * timing.getHeartbeatDelayMillis(fleet.getServers().size(), placements.size(), true);
  }

  /** Derives each placement's role from the versions that use it, and deletes unused placements. */
  public void updatePlacementRoles() {
    Map<BuildId, Placement.Role> roles = new HashMap<>();
    for (Table table : tables.values()) {
      StagedBuildRecord staged = table.findStagedBuild();
      if (staged != null) {
        roles.put(staged.build().buildId(), new Placement.Role(true, false, false));
      }
      List<Version> versions = table.getPlacedVersions();
      for (Version version : versions) {
        boolean isRequired = version.isServed() || version.isAwaitingRenumbering();
        Placement.Role role =
            new Placement.Role(
                isRequired,
                version.number == versions.getLast().number,
                isRequired && version.isPending());
        roles.merge(version.buildId, role, Placement.Role::combineWith);
      }
    }
    for (Placement placement : List.copyOf(placements.values())) {
      Placement.Role role = roles.get(placement.buildId);
      if (role == null) {
        placement.removeAllCopies();
        placements.remove(placement.buildId);
      } else {
        placement.setRole(role);
      }
    }
  }

  ClusterState getState() {
    ClusterState next =
        new ClusterState(
            fleet.toRecords(),
            tables.values().stream().map(Table::toRecord).toList(),
            placements.values().stream().map(Placement::toRecord).toList(),
            events.getDurableEvents(),
            new ControlRecord(
                appliedRequests.getRequestIds(),
                earlierLeases.getMaxLeaseMillis(),
                hasEndpointMarkers,
                earlierLeases.getUnknownLeaseServerIds(),
                removedServers.getIds(),
                List.copyOf(buildDeletions),
                historyGaps.uncheckedAfterRevision,
                featureLevel.toRecord(),
                fleet.getInactiveZoneStates()));
    // Unchanged parts are the same objects, so this comparison does not descend into them.
    if (!next.equals(state)) {
      state = next;
    }
    return state;
  }
}

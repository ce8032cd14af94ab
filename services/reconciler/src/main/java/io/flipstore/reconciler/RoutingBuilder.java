package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.UnrecordedRollback;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.rollout.Announcements;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Routing}. Parts that did not change are reused, so that deltas are cheap. */
final class RoutingBuilder {
  /** Shared, because each tick creates the record of every server. */
  private static final TaggedFields DATAGRAM_FIELDS =
      TaggedFields.EMPTY.withValue(ServerInfo.ACCEPTS_DATAGRAMS, true);

  private final Cluster cluster;
  private Routing routing = Routing.EMPTY;
  private long downloadReadinessMillis = Timing.DISTANT_PAST;

  RoutingBuilder(Cluster cluster) {
    this.cluster = cluster;
  }

  Routing getRouting() {
    return routing;
  }

  /** Replaces the routing, under the next revision, if anything in it has changed. */
  void updateRouting() {
    Map<Integer, ServerInfo> servers = getServers();
    Map<String, Integer> transferGroups = new HashMap<>();
    for (Zone zone : cluster.fleet.getZones()) {
      if (zone.transferGroup != null) {
        transferGroups.put(zone.name, zone.transferGroup.index);
      }
    }
    // Servers read the routing once per heartbeat, and a download's readiness only helps them to
    // find peers. A revision for every batch of reports would multiply the deltas they receive.
    boolean isDownloadReadinessDue =
        cluster.nowMillis - downloadReadinessMillis >= cluster.getRoundTripMillis() / 4;
    if (isDownloadReadinessDue) {
      downloadReadinessMillis = cluster.nowMillis;
    }
    Map<String, TableRouting> tables = new HashMap<>();
    for (Table table : cluster.tables.values()) {
      TableRouting previous = routing.tables().get(table.name);
      List<VersionRouting> versions =
          createVersions(table, isDownloadReadinessDue)
              .map(version ->
                  reuseIfEqual(
                      previous == null ? null : previous.findVersion(version.version()), version))
              .toList();
      if (!versions.isEmpty()) {
        tables.put(
            table.name,
            reuseIfEqual(
                previous,
                new TableRouting(
                    table.name, table.getActiveVersions(), versions, createTableFields(table))));
      }
    }
    TaggedFields fields =
        TaggedFields.EMPTY
            .withValue(Routing.UNCHECKED_AFTER_REVISION, cluster.historyGaps.uncheckedAfterRevision)
            .withValue(Routing.FEATURE_LEVEL, cluster.featureLevel.getLevel());
    if (routing.revision() == 0
        || !fields.equals(routing.fields())
        || cluster.revision < cluster.requestedRevision
        || !servers.equals(routing.servers())
        || !transferGroups.equals(routing.transferGroups())
        || !tables.equals(routing.tables())) {
      routing =
          new Routing(cluster.id, ++cluster.revision, servers, transferGroups, tables, fields);
      cluster.revisionMillis = cluster.nowMillis;
    }
  }

  private Map<Integer, ServerInfo> getServers() {
    Map<Integer, ServerInfo> previous = routing.servers();
    Collection<Server> servers = cluster.fleet.getServers();
    if (servers.size() == previous.size()
        && servers.stream()
            .allMatch(server -> createServer(server).equals(previous.get(server.number)))) {
      return previous;
    }
    return servers.stream()
        .collect(
            Collectors.toMap(
                server -> server.number,
                server -> reuseIfEqual(previous.get(server.number), createServer(server))));
  }

  private static ServerInfo createServer(Server server) {
    // A draining server stays in rotation for as long as its zone depends on it.
    ServerState state =
        switch (server.getHealth()) {
          case SERVING, DRAINING ->
              server.zone.isActive() ? ServerState.SERVING : ServerState.DRAINING;
          case DRAINED, STOPPING -> ServerState.DRAINING;
          case UNAVAILABLE, LOST -> ServerState.UNAVAILABLE;
        };
    ServerRecord record = server.getRecord();
    TaggedFields fields =
        record.capabilities().acceptsDatagrams() ? DATAGRAM_FIELDS : TaggedFields.EMPTY;
    if (!server.zone.isActive()) {
      fields = fields.withValue(ServerInfo.ZONE_STATE, server.zone.getState().name());
    }
    return new ServerInfo(
        record.number(),
        record.id(),
        record.zone(),
        record.group(),
        record.lookupAddress(),
        record.httpAddress(),
        state,
        record.isNew() || record.hasPredecessor()
            ? fields
                .withValue(ServerInfo.IS_NEW, record.isNew())
                .withValue(ServerInfo.HAS_PREDECESSOR, record.hasPredecessor())
            : fields);
  }

  /** Clients learn a table's dataset only once its own version numbers are no longer served. */
  private static TaggedFields createTableFields(Table table) {
    String dataset = table.getDataset().findExplicitName();
    return TaggedFields.EMPTY
        .withValue(TableRouting.DATASET, dataset == null || table.isJoining() ? "" : dataset)
        .withValue(TableRouting.UNRECORDED_ROLLBACKS, findUnrecordedRollbacks(table))
        .withValue(TableRouting.HAS_WAITING_RETRY, table.hasWaitingRetry())
        .withValue(TableRouting.SUPPRESSION_LIST, table.getSuppressionList());
  }

  private static List<UnrecordedRollback> findUnrecordedRollbacks(Table table) {
    return table.toRecord().versions().stream()
        .filter(version ->
            version.publication().kind() == VersionKind.ROLLBACK
                && version.outcome() != SwapOutcome.REJECTED
                && !version.flags().contains(VersionRecord.Flag.RECORDED))
        .map(VersionRecord::publication)
        .filter(rollback ->
            rollback.version() > table.toRecord().droppedVersion()
                && !rollback.idempotencyKey().isEmpty())
        .map(rollback ->
            new UnrecordedRollback(
                rollback.version(),
                rollback.build().buildId(),
                requireNonNullElse(rollback.dataset(), ""),
                UnrecordedRollback.digestKey(rollback.idempotencyKey())))
        .toList();
  }

  private static VersionPhase getPhase(Version version) {
    return switch (version.getState()) {
      case STAGING -> VersionPhase.DOWNLOADING;
      case ACTIVE -> VersionPhase.ACTIVATED;
      case RETAINED -> VersionPhase.RETAINED;
      case RESERVED, REMOVED ->
          throw new IllegalArgumentException(
              version + " is not routed in state " + version.getState());
    };
  }

  /** Returns the table's entries in ascending order of their numbers. */
  private Stream<VersionRouting> createVersions(Table table, boolean isDownloadReadinessDue) {
    Stream<VersionRouting> renumbered =
        table.getPlacedVersions().stream()
            .filter(Version::isAwaitingRenumbering)
            .map(version ->
                createVersion(
                    VersionRouting.RENUMBERED,
                    version.publication.build(),
                    VersionPhase.DOWNLOADING,
                    TaggedFields.EMPTY,
                    isDownloadReadinessDue));
    Stream<VersionRouting> staged =
        Stream.ofNullable(table.findStagedBuild())
            .map(record ->
                createVersion(
                    VersionRouting.UNPUBLISHED,
                    record.build(),
                    VersionPhase.DOWNLOADING,
                    TaggedFields.EMPTY,
                    isDownloadReadinessDue));
    return Stream.concat(
        Stream.concat(renumbered, staged),
        table.getRoutedVersions().stream()
            .map(version ->
                createVersion(
                    version.number,
                    version.publication.build(),
                    getPhase(version),
                    createVersionFields(version),
                    isDownloadReadinessDue)));
  }

  private static TaggedFields createVersionFields(Version version) {
    return TaggedFields.EMPTY
        .withValue(VersionRouting.IS_UNANNOUNCED, !Announcements.isAnnouncedInRouting(version))
        .withValue(VersionRouting.IS_URGENT, version.datasetVersion.isUrgent())
        .withValue(
            VersionRouting.ISSUING_DATASET, requireNonNullElse(version.publication.dataset(), ""))
        .withValue(VersionRouting.SUPPRESSION_LIST, version.publication.suppressionList());
  }

  private VersionRouting createVersion(
      long number,
      BuildSummary build,
      VersionPhase phase,
      TaggedFields fields,
      boolean isDownloadReadinessDue) {
    return new VersionRouting(
            number,
            build.buildId(),
            build.hashSeed(),
            phase,
            requireNonNull(cluster.placements.get(build.buildId()))
                .getReplicaLists(phase == VersionPhase.DOWNLOADING && !isDownloadReadinessDue))
        .withFields(fields.withValue(VersionRouting.BUILT_AT_MILLIS, build.builtAtMillis()));
  }

  private static <T> T reuseIfEqual(@Nullable T previous, T next) {
    return previous != null && previous.equals(next) ? previous : next;
  }
}

package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the durable state from the bucket's publish records and the servers' newest routing.
 *
 * <p>Placements are taken from the routing, so that servers keep their files. The builds of each
 * dataset's newest version are published again, under a number far above any that could have been
 * issued unseen.
 */
public final class StateRestorer {
  /** How many version numbers a restore leaves unused. */
  public static final long SKIPPED_VERSION_COUNT = 1_000;

  /**
   * One table's build in a version. {@code dataset} is null unless a dataset is known to have
   * issued it.
   */
  private record KnownVersion(long number, @Nullable String dataset, BuildDescription build) {}

  private final Routing routing;
  private final Map<String, TableWitness> witnesses = new TreeMap<>();
  private final Map<String, KnownVersion> newestVersions = new HashMap<>();
  private final Map<String, String> datasetsByTable = new HashMap<>();
  private final long epochMillis;
  private final Map<BuildId, PlacementRecord> placements = new TreeMap<>();

  private StateRestorer(Routing routing, long epochMillis) {
    this.routing = routing;
    this.epochMillis = epochMillis;
  }

  /**
   * Returns the state to start from. The next leader's epoch must exceed every server's.
   *
   * @param newestRouting the routing with the highest revision that any server holds
   * @param witnesses one for each table of the bucket and of {@link #getKnownBuilds}
   */
  public static ClusterState restoreState(
      @Nullable Routing newestRouting, List<TableWitness> witnesses, long epochMillis) {
    Routing routing = newestRouting == null ? Routing.EMPTY : newestRouting;
    StateRestorer restorer = new StateRestorer(routing, epochMillis);
    witnesses.forEach(witness -> restorer.witnesses.put(witness.table(), witness));
    List<TableRecord> tables = restorer.restoreTables();
    List<ServerRecord> servers =
        routing.servers().values().stream()
            .map(server ->
                new ServerRecord(
                    server.number(),
                    server.id(),
                    server.zone(),
                    server.group(),
                    0,
                    server.lookupAddress(),
                    server.httpAddress(),
                    ServerRecord.Availability.AVAILABLE,
                    ServerRecord.Membership.MEMBER,
                    List.of(),
                    server.fields().getValue(ServerInfo.IS_NEW),
                    server.fields().getValue(ServerInfo.HAS_PREDECESSOR)))
            .toList();
    return new ClusterState(servers, tables, List.copyOf(restorer.placements.values()));
  }

  /** Returns, by table, the builds that {@code routing} and {@code records} name. */
  public static Map<String, Set<BuildId>> getKnownBuilds(
      Routing routing, Collection<TableWitness.LastRecord> records) {
    Map<String, Set<BuildId>> builds = new TreeMap<>();
    for (TableRouting table : routing.tables().values()) {
      builds.put(
          table.name(),
          table.versions().stream()
              .map(VersionRouting::buildId)
              .collect(Collectors.toCollection(TreeSet::new)));
    }
    for (TableWitness.LastRecord record : records) {
      record
          .datasetBuilds()
          .forEach(
              (table, buildId) -> builds.computeIfAbsent(table, _ -> new TreeSet<>()).add(buildId));
    }
    return builds;
  }

  private List<TableRecord> restoreTables() {
    witnesses.values().forEach(this::readWitness);
    return witnesses.values().stream()
        .collect(
            Collectors.groupingBy(
                witness -> datasetsByTable.getOrDefault(witness.table(), witness.table())))
        .values()
        .stream()
        .flatMap(this::restoreDataset)
        .sorted(Comparator.comparing(TableRecord::name))
        .toList();
  }

  private void readWitness(TableWitness witness) {
    TableRouting table = getRouting(witness);
    addMembership(table.name(), witness.settings().dataset());

    table.versions().stream()
        .filter(VersionRouting::isPublished)
        .forEach(version -> addVersion(table.name(), describeVersion(witness, version)));
    TableWitness.LastRecord record = witness.lastRecord();
    if (record == null) {
      return;
    }
    // A leader can fail between the records of one version, so each record stands for all tables.
    Map<String, KnownVersion> versions = new HashMap<>();
    boolean hasEveryBuild = true;
    for (Map.Entry<String, BuildId> entry : record.datasetBuilds().entrySet()) {
      TableWitness member = requireNonNull(witnesses.get(entry.getKey()));
      addMembership(member.table(), record.dataset());
      BuildDescription build = member.builds().get(entry.getValue());
      if (record.version() > member.droppedVersion() && build != null) {
        versions.put(member.table(), new KnownVersion(record.version(), record.dataset(), build));
      } else {
        hasEveryBuild &= record.version() <= member.droppedVersion();
      }
    }
    if (hasEveryBuild) {
      versions.forEach(this::addVersion);
    }
  }

  private void addMembership(String table, @Nullable String dataset) {
    if (dataset != null) {
      datasetsByTable.put(table, dataset);
    }
  }

  private void addVersion(String table, KnownVersion version) {
    addMembership(table, version.dataset());
    newestVersions.merge(
        table,
        version,
        BinaryOperator.maxBy(
            Comparator.comparingLong(KnownVersion::number)
                .thenComparing(known -> known.dataset() != null)));
  }

  private Stream<TableRecord> restoreDataset(List<TableWitness> members) {
    long highestVersion = members.stream().mapToLong(this::getHighestVersion).max().orElse(0);
    long restoredNumber = skipUnseenVersions(highestVersion) + 1;
    long newestSharedNumber =
        members.stream()
            .flatMap(member -> Stream.ofNullable(newestVersions.get(member.table())))
            .filter(version -> version.dataset() != null)
            .mapToLong(KnownVersion::number)
            .max()
            .orElse(0);
    return members.stream()
        .map(member -> {
          KnownVersion newest = newestVersions.get(member.table());
          // A later version of the dataset lacks a table if its first build was rolled back.
          boolean isCurrent =
              newest != null && (newest.dataset() == null || newest.number() == newestSharedNumber);
          return restoreTable(
              member, restoredNumber, isCurrent ? requireNonNull(newest).build() : null);
        });
  }

  private TableRecord restoreTable(
      TableWitness witness, long restoredNumber, @Nullable BuildDescription restoredBuild) {
    String name = witness.table();
    TableRouting table = getRouting(witness);
    StagedBuildRecord stagedBuild = null;
    List<VersionRecord> versions = new ArrayList<>();
    for (VersionRouting version : table.versions()) {
      BuildDescription build = describeVersion(witness, version).build();
      addPlacement(name, build, version.partitions());
      if (version.isPublished()) {
        versions.add(restoreVersion(witness, version));
      } else if (!build.equals(restoredBuild)) {
        stagedBuild = new StagedBuildRecord(build.toSummary(), epochMillis, null);
      }
    }
    long highestVersion = getHighestVersion(witness) == 0 ? 0 : restoredNumber - 1;
    if (restoredBuild != null) {
      highestVersion = restoredNumber;
      addPlacement(name, restoredBuild, List.of());
      versions.add(
          new VersionRecord(
              createPublication(
                  witness,
                  new KnownVersion(restoredNumber, datasetsByTable.get(name), restoredBuild),
                  VersionKind.RESTORE),
              VersionState.STAGING,
              SwapOutcome.PENDING,
              null,
              List.of(),
              epochMillis,
              Map.of(),
              null,
              null));
    }
    return new TableRecord(
        name,
        highestVersion,
        witness.settings().isFrozen(),
        highestVersion > 0 && versions.isEmpty() && stagedBuild == null,
        witness.settings().policy(),
        table.activeVersions(),
        List.copyOf(versions),
        datasetsByTable.get(name),
        witness.droppedVersion(),
        stagedBuild,
        false,
        witness.settings().failedPublish(),
        List.of());
  }

  private long getHighestVersion(TableWitness witness) {
    KnownVersion newest = newestVersions.get(witness.table());
    return Math.max(
        Math.max(witness.highestVersion(), witness.droppedVersion()),
        newest == null ? 0 : newest.number());
  }

  /** Returns the table's routing, which is empty if it predates the table's last drop. */
  private TableRouting getRouting(TableWitness witness) {
    TableRouting table = routing.tables().get(witness.table());
    return table == null
            || table.versions().stream()
                .anyMatch(version ->
                    version.isPublished() && version.version() <= witness.droppedVersion())
        ? new TableRouting(witness.table(), Map.of(), List.of())
        : table;
  }

  private KnownVersion describeVersion(TableWitness witness, VersionRouting version) {
    BuildDescription build = witness.builds().get(version.buildId());
    String dataset = version.fields().getValue(VersionRouting.ISSUING_DATASET);
    return new KnownVersion(
        version.version(),
        dataset.isEmpty() ? null : dataset,
        build != null ? build : describeFromRouting(version));
  }

  /** A rollback takes its number before any witness learns of it. */
  private static long skipUnseenVersions(long highestSeenVersion) {
    return highestSeenVersion + SKIPPED_VERSION_COUNT;
  }

  private VersionRecord restoreVersion(TableWitness witness, VersionRouting version) {
    Publication publication =
        createPublication(witness, describeVersion(witness, version), VersionKind.PUBLISH);
    if (version.phase() == VersionPhase.DOWNLOADING) {
      return new VersionRecord(
          publication,
          VersionState.REMOVED,
          SwapOutcome.SUPERSEDED,
          "the coordinators were restored during its swap",
          List.of(Flag.RECORDED),
          epochMillis,
          Map.of(),
          epochMillis,
          null);
    }
    Map<String, Long> activatedAtMillis = new TreeMap<>();
    routing.servers().values().forEach(server -> activatedAtMillis.put(server.zone(), epochMillis));
    return new VersionRecord(
        publication,
        version.phase() == VersionPhase.ACTIVATED ? VersionState.ACTIVE : VersionState.RETAINED,
        SwapOutcome.LIVE,
        null,
        witness.settings().abandonedVersions().contains(version.version())
            ? List.of(Flag.RECORDED, Flag.ABANDONED)
            : List.of(Flag.RECORDED),
        epochMillis,
        activatedAtMillis,
        epochMillis,
        null);
  }

  private Publication createPublication(
      TableWitness witness, KnownVersion version, VersionKind kind) {
    Optional<TableWitness.LastRecord> record =
        Optional.ofNullable(witness.lastRecord())
            .filter(last ->
                version.build().buildId().equals(last.datasetBuilds().get(witness.table())));
    return new Publication(
        witness.table(),
        version.number(),
        version.build().toSummary(),
        kind,
        "",
        false,
        record.map(TableWitness.LastRecord::dataTimeMillis).orElse(null),
        epochMillis,
        version.dataset(),
        false,
        null,
        record.map(TableWitness.LastRecord::earlierDataTimeMillis).orElse(null),
        false);
  }

  /**
   * Servers may hold the only copy of a build whose manifest is gone, so it stays, with no sizes.
   */
  private BuildDescription describeFromRouting(VersionRouting version) {
    return new BuildDescription(
        version.buildId(),
        version.hashSeed(),
        0,
        0,
        version.fields().getValue(VersionRouting.BUILT_AT_MILLIS),
        "",
        List.of(),
        Collections.nCopies(version.partitionCount(), 1L));
  }

  private void addPlacement(String table, BuildDescription build, List<List<Replica>> partitions) {
    Map<String, PlacementRecord.Group> groups = new LinkedHashMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      for (Replica replica : partitions.get(partition)) {
        ServerInfo server = requireNonNull(routing.servers().get(replica.serverNumber()));
        PlacementRecord.Group group =
            groups.computeIfAbsent(
                server.group() + "/" + server.zone(),
                _ ->
                    new PlacementRecord.Group(
                        server.zone(), server.group(), new ArrayList<>(), new ArrayList<>()));
        // The routing lists each group's owner before its candidate.
        if (group.owners().size() == partition) {
          group.owners().add(server.number());
        } else {
          group.candidates().add(new PlacementRecord.Candidate(partition, server.number(), false));
        }
      }
    }
    placements.putIfAbsent(
        build.buildId(),
        new PlacementRecord(
            table,
            build.buildId(),
            build.formatVersion(),
            build.partitionBytes(),
            List.copyOf(groups.values())));
  }
}

package io.flipstore.simulation;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.TableSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The bucket: builds and publish records. */
final class SimulatedBlobStore {
  final Map<BuildId, BuildDescription> builds = new HashMap<>();
  final Set<BuildId> deletedBuilds = new HashSet<>();

  /** The builds whose first partition file is corrupt in the bucket. */
  final Set<BuildId> corruptBuilds = new HashSet<>();

  final Map<String, NavigableMap<Long, TableWitness.RecordedVersion>> publishRecords =
      new TreeMap<>();

  final Map<String, Snapshot<TableRecord>> tableSnapshots = new TreeMap<>();
  Snapshot<FleetRecord> serverSnapshot;

  /** Whether the leaders write only what release 0.3.0 does. */
  boolean hasOnlyReleasedRecords;

  /** For a build of a dataset's first table, the only build of its second table that it matches. */
  final Map<BuildId, BuildId> matchingBuilds = new HashMap<>();

  /** A limit of 1 lets a leader fail between the publish records of one version. */
  int maxRecordsPerRound = Integer.MAX_VALUE;

  /** The base of each build that has patches. */
  final Map<BuildId, BuildId> baseBuilds = new HashMap<>();

  /** The builds whose patches are missing from the bucket. */
  final Set<BuildId> missingPatches = new HashSet<>();

  /** The builds whose patches produce wrong files. */
  final Set<BuildId> damagedPatches = new HashSet<>();

  /** The keys of each suppression list, by digest. */
  final Map<String, Set<Integer>> suppressionLists = new HashMap<>(Map.of("", Set.of()));

  boolean isDown;

  /** Stores a build whose partitions differ in size by up to 1%. */
  BuildDescription createBuild(SplittableRandom random, int partitionCount, long partitionBytes) {
    List<Long> sizes =
        random
            .longs(partitionCount, partitionBytes, partitionBytes + partitionBytes / 100 + 1)
            .boxed()
            .toList();
    return addBuild(
        new BuildDescription(
            new BuildId(random.nextLong()),
            random.nextLong(),
            1,
            1_000,
            0,
            "key",
            List.of("value"),
            sizes));
  }

  /** Stores a build that has the layout of {@code base}, and patches against it. */
  BuildDescription createPatchedBuild(SplittableRandom random, BuildDescription base) {
    BuildId buildId = new BuildId(random.nextLong());
    baseBuilds.put(buildId, base.buildId());
    List<Long> sizes =
        base.partitionBytes().stream()
            .map(bytes -> bytes + random.nextLong(bytes / 50 + 1))
            .toList();
    return addBuild(
        new BuildDescription(
            buildId,
            base.hashSeed(),
            1,
            base.recordCount(),
            0,
            base.keyColumn(),
            base.valueColumns(),
            sizes));
  }

  BuildDescription addBuild(BuildDescription build) {
    builds.put(build.buildId(), build);
    return build;
  }

  boolean canSupply(BuildId buildId, int partition) {
    return !isDown
        && !deletedBuilds.contains(buildId)
        && !(partition == 0 && corruptBuilds.contains(buildId));
  }

  Map<String, BuildDescription> describeBuilds(Map<String, BuildId> buildIds) {
    return buildIds.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> builds.get(entry.getValue())));
  }

  void writePublishRecord(UnwrittenRecord unwritten) {
    Publication publication = unwritten.publication();
    TableWitness.RecordedVersion existing =
        publishRecords
            .computeIfAbsent(publication.table(), _ -> new TreeMap<>())
            .putIfAbsent(
                publication.version(),
                new TableWitness.RecordedVersion(
                    publication.version(),
                    publication.dataset(),
                    unwritten.datasetBuilds(),
                    publication.dataTimeMillis(),
                    publication.earlierDataTimeMillis(),
                    publication.requestedAtMillis(),
                    hasOnlyReleasedRecords ? null : publication.kind(),
                    hasOnlyReleasedRecords ? "" : publication.idempotencyKey(),
                    !hasOnlyReleasedRecords && publication.isForced(),
                    !hasOnlyReleasedRecords && publication.isCarried(),
                    !hasOnlyReleasedRecords && publication.isUrgent()));
    if (existing != null
        && !publication
            .build()
            .buildId()
            .equals(existing.datasetBuilds().get(publication.table()))) {
      throw Invariant.P1_ONE_PUBLISHED_BUILD.createViolation(
          publication + " conflicts with the publish record " + existing);
    }
  }

  void writeSnapshots(ClusterState state, long revision) {
    for (TableRecord table : state.tables()) {
      tableSnapshots.merge(
          table.name(),
          new Snapshot<>(revision, table),
          (stored, current) -> selectSnapshot(stored, current, TableRecord::withoutRequestIds));
    }
    if (!hasOnlyReleasedRecords) {
      Snapshot<FleetRecord> servers = new Snapshot<>(revision, FleetRecord.fromState(state));
      serverSnapshot =
          serverSnapshot == null
              ? servers
              : selectSnapshot(serverSnapshot, servers, FleetRecord::withoutRequestIds);
    }
  }

  /** A leader writes a snapshot only after a change. */
  private static <T> Snapshot<T> selectSnapshot(
      Snapshot<T> stored, Snapshot<T> current, UnaryOperator<T> requestIdRemover) {
    return requestIdRemover.apply(stored.value()).equals(requestIdRemover.apply(current.value()))
        ? stored
        : current;
  }

  List<TableWitness> readWitnesses(Routing routing) {
    Set<String> tables = new TreeSet<>(tableSnapshots.keySet());
    tables.addAll(publishRecords.keySet());
    tables.addAll(
        StateRestorer.getKnownBuilds(routing, tables.stream().map(this::readWitness).toList())
            .keySet());
    return tables.stream().map(this::readWitness).toList();
  }

  private TableWitness readWitness(String name) {
    Optional<Snapshot<TableRecord>> snapshot = Optional.ofNullable(tableSnapshots.get(name));
    NavigableMap<Long, TableWitness.RecordedVersion> records =
        publishRecords.getOrDefault(name, new TreeMap<>());
    Map<BuildId, BuildDescription> intactBuilds = new HashMap<>(builds);
    intactBuilds.keySet().removeAll(deletedBuilds);
    return new TableWitness(
        name,
        records.isEmpty() ? 0 : records.lastKey(),
        snapshot.map(table -> table.value().droppedVersion()).orElse(0L),
        snapshot
            .map(table -> TableSettings.fromRecord(table.value()))
            .orElse(TableSettings.DEFAULTS),
        snapshot
            .filter(_ -> !hasOnlyReleasedRecords)
            .map(table -> new Snapshot<>(table.revision(), TableHistory.fromRecord(table.value())))
            .orElse(null),
        List.copyOf(records.values()),
        intactBuilds,
        Set.copyOf(deletedBuilds),
        SuppressionListId.NONE);
  }
}

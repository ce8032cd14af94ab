package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores at a random point of random operations, and compares the state with that before. */
class RestoreSimulationTest {
  private static final int SEED_COUNT = 300;

  /** {@code newestBuild} is the build that is served or being swapped in. */
  private record TableFacts(
      String dataset,
      BuildId newestBuild,
      BuildId stagedBuild,
      boolean isFrozen,
      Set<BuildId> droppedBuilds,
      TablePolicy policy,
      Set<BuildId> purgedBuilds,
      Set<BuildId> abandonedBuilds,
      Map<String, BuildId> buildsByIdempotencyKey) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreKeepsWhatIsServedRetainedFrozenAndForbidden(boolean hasServers) {
    LongStream.range(0, SEED_COUNT).parallel().forEach(seed -> checkRestore(seed, hasServers));
  }

  private static void checkRestore(long seed, boolean hasServers) {
    SimulatedCluster cluster = FaultSimulation.createCluster(seed);
    cluster.addServers(List.of("a", "b", "c"), 2);
    long endMillis = cluster.random.nextLong(20_000, 200_000);
    startOperations(cluster, endMillis);
    cluster.scheduler.runFor(endMillis + cluster.roundMillis);
    cluster.electLeader(); // Forgets the requests that wait, and what was not committed.
    ClusterState before = cluster.committedState;
    Set<BuildId> retainedBuilds = getRetainedBuilds(cluster);

    if (!hasServers) {
      cluster.servers.forEach(SimulatedServer::killProcess);
    }
    cluster.restoreFromWitnesses();

    assertThat(getTableFacts(cluster.committedState))
        .as("seed %d", seed)
        .isEqualTo(getTableFacts(before));
    assertThat(getRetainedBuilds(cluster)).as("seed %d", seed).containsAll(retainedBuilds);
    if (hasServers) {
      assertThat(getMemberships(cluster.committedState))
          .as("seed %d", seed)
          .isEqualTo(getMemberships(before));
    }
  }

  private static void startOperations(SimulatedCluster cluster, long endMillis) {
    List<String> tables = DatasetOperator.TABLES;
    RandomOperator operator = new RandomOperator(cluster, List.of(tables.getLast()), endMillis);
    new DatasetOperator(cluster, operator).addOperations(/* mayDropTable= */ true);
    operator.addOperations(
        List.of(
            () ->
                cluster
                    .getReconciler()
                    .setFrozen(cluster.chooseRandomly(tables), cluster.random.nextInt(3) == 0),
            () ->
                cluster
                    .getReconciler()
                    .setPolicy(
                        cluster.chooseRandomly(tables),
                        new TablePolicy(
                            0.5, 0, 200, 1, 0, false, cluster.random.nextInt(5, 30), 1 << 30))));
    tables.forEach(table ->
        cluster.scheduler.scheduleOnce(
            5_000,
            () ->
                RandomOperator.runIgnoringRefusal(() ->
                    operator.repeatPublish(
                        new PublishRequest(
                                table, operator.createBuild().buildId(), false, table, null)
                            .toDatasetRequest()))));
    operator.startOperations();
  }

  private static Set<BuildId> getRetainedBuilds(SimulatedCluster cluster) {
    Set<BuildId> builds = new HashSet<>();
    DatasetOperator.TABLES.forEach(
        table -> builds.addAll(cluster.getReconciler().getBuildsToKeep(table)));
    builds.removeAll(cluster.blobStore.deletedBuilds);
    return builds;
  }

  private static Map<String, ServerRecord.Membership> getMemberships(ClusterState state) {
    // A server that has just joined may be in no routing yet. It registers again.
    return state.servers().stream()
        .filter(server ->
            server.membership() != ServerRecord.Membership.MEMBER && server.diskId() != -1)
        .collect(Collectors.toMap(ServerRecord::id, ServerRecord::membership));
  }

  private static Map<String, TableFacts> getTableFacts(ClusterState state) {
    return state.tables().stream()
        .collect(Collectors.toMap(TableRecord::name, table -> getFacts(state, table)));
  }

  private static TableFacts getFacts(ClusterState state, TableRecord table) {
    BuildId newestBuild = findNewestBuild(state, table);
    BuildId stagedBuild =
        table.stagedBuild() == null ? null : table.stagedBuild().build().buildId();
    return new TableFacts(
        table.dataset(),
        newestBuild,
        stagedBuild == null || stagedBuild.equals(newestBuild) ? null : stagedBuild,
        table.isFrozen(),
        getBuilds(table, version -> version.publication().version() <= table.droppedVersion()),
        table.policy(),
        getBuilds(table, version -> version.flags().contains(Flag.PURGED)),
        getBuilds(table, version -> version.flags().contains(Flag.ABANDONED)),
        table.versions().stream()
            .map(VersionRecord::publication)
            .filter(publication -> !publication.idempotencyKey().isEmpty())
            .collect(
                Collectors.toMap(
                    publication -> publication.kind() + publication.idempotencyKey(),
                    publication -> publication.build().buildId(),
                    (first, _) -> first)));
  }

  /** Returns null also if the dataset's newest version has no build of {@code table}. */
  private static BuildId findNewestBuild(ClusterState state, TableRecord table) {
    List<String> members = state.getDatasetTables(table.name());
    long newestSharedNumber =
        state.tables().stream()
            .filter(member -> members.contains(member.name()))
            .flatMap(member -> member.versions().stream())
            .filter(version -> isCurrent(version) && version.publication().dataset() != null)
            .mapToLong(version -> version.publication().version())
            .max()
            .orElse(0);
    return table.versions().reversed().stream()
        .filter(RestoreSimulationTest::isCurrent)
        .map(VersionRecord::publication)
        .findFirst()
        .filter(newest ->
            newest.version() > table.droppedVersion()
                && (newest.dataset() == null || newest.version() == newestSharedNumber))
        .map(newest -> newest.build().buildId())
        .orElse(null);
  }

  private static boolean isCurrent(VersionRecord version) {
    return version.stage() != VersionState.RETAINED && version.stage() != VersionState.REMOVED;
  }

  private static Set<BuildId> getBuilds(TableRecord table, Predicate<VersionRecord> filter) {
    return table.versions().stream()
        .filter(filter)
        .map(version -> version.publication().build().buildId())
        .collect(Collectors.toSet());
  }
}

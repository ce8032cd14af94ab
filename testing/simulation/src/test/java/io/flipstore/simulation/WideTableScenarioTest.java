package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ColumnSummary;
import io.flipstore.runtime.Json;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideTableScenarioTest extends ScenarioFixture {
  private static final int COLUMN_COUNT = 16_384;

  @Test
  void stateDoesNotGrowWithOldColumnsOrWithRejections() {
    for (int count = 0; count < 3; count++) {
      swapToWideBuild();
    }
    int initialBytes = Json.toBytes(getReconciler().getState()).length;

    for (int count = 0; count < 4; count++) {
      swapToWideBuild();
      rollBack(null);
      assertThat(requestPublish(TABLE, createWideBuild(COLUMN_COUNT - 1, "string")).reason())
          .contains("from 16384 columns including [feature_16383] in version", "to 16383 columns");
    }
    swapToWideBuild();

    assertThat(Json.toBytes(getReconciler().getState()).length).isLessThan(initialBytes + 50_000);
  }

  /** Version 1 is removed either way, and servers may hold its build as another version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackToRemovedVersionRestoresItsColumnChecks(boolean isBuildPlaced) {
    for (int count = 0; count < 3; count++) {
      swapToWideBuild();
    }
    if (isBuildPlaced) {
      rollBack(1L);
      swapToWideBuild();
    }
    cluster.electLeader();
    cluster.scheduler.runFor(5_000);

    rollBack(1L);

    assertThat(requestPublish(TABLE, createWideBuild(COLUMN_COUNT, "integer")).reason())
        .contains("changed from string");
    swapToWideBuild();
  }

  @Test
  void largestDatasetWithOrdinaryColumnNamesIsAccepted() {
    List<String> tables = IntStream.range(0, 32).mapToObj(index -> "wide" + index).toList();
    getReconciler().createDataset(new DatasetDefinition("features", tables));
    List<String> names =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj("user_activity_feature_%05d_mean_30d"::formatted)
            .toList();
    NavigableMap<String, BuildId> builds = new TreeMap<>();
    tables.forEach(table -> builds.put(table, createBuild(names, "string").buildId()));

    assertThat(
            cluster
                .publishBuilds(new DatasetPublishRequest("features", builds, true, "all", null))
                .version())
        .isEqualTo(1);
  }

  /** One commit holds every placed version of every table of a dataset. */
  @Test
  void datasetWhoseColumnsWouldNotFitInACommitIsRefused() {
    List<String> tables = IntStream.range(0, 4).mapToObj(index -> "wide" + index).toList();
    getReconciler().createDataset(new DatasetDefinition("features", tables));
    NavigableMap<String, BuildId> builds = new TreeMap<>();
    tables.forEach(table -> builds.put(table, createBuildWithRandomNames().buildId()));
    assertThat(
            cluster
                .publishBuilds(new DatasetPublishRequest("features", builds, true, "all", null))
                .reason())
        .contains("column names", "may take 12582912 bytes");

    builds.keySet().retainAll(tables.subList(0, 3));
    cluster.waitForOutcome(
        "wide0",
        cluster
            .publishBuilds(new DatasetPublishRequest("features", builds, true, "most", null))
            .version());
    assertThat(getReconciler().stageBuild("wide3", createBuildWithRandomNames()).reason())
        .contains("column names");
    swapTo(createBuildWithRandomNames());
    List<String> moreTables = Stream.concat(tables.stream(), Stream.of(TABLE)).toList();
    assertThatThrownBy(
            () -> getReconciler().createDataset(new DatasetDefinition("features", moreTables)))
        .hasMessageContaining("column names");
  }

  /** A gap in the history or a new zone rewrites every table in one commit. */
  @Test
  void tableWhoseColumnsWouldNotFitBesideTheOtherTablesIsRefused() {
    List<String> names = createRandomNames(3 * COLUMN_COUNT);
    for (int index = 0; index < 4; index++) {
      assertThat(requestPublish("wide" + index, createBuild(names, "string")).version())
          .isEqualTo(1);
    }

    assertThat(requestPublish("wide4", createBuild(names, "string")).reason())
        .contains("column names of all tables");
    assertThat(requestPublish("narrow", createWideBuild(100, "string")).version()).isEqualTo(1);
  }

  /**
   * Short names compress to a few bytes, but each column's statistics take hundreds on the heap.
   */
  @Test
  void tableWhoseStatisticsWouldNotFitBesideTheOtherTablesIsRefused() {
    List<String> names = IntStream.range(0, COLUMN_COUNT).mapToObj(index -> "f" + index).toList();
    for (int index = 0; index < 40; index++) {
      assertThat(requestPublish("wide" + index, createBuild(names, "string")).version())
          .isEqualTo(1);
    }

    assertThat(requestPublish("wide40", createBuild(names, "string")).reason())
        .contains("all tables may have 655360 value columns, but would have 671744");
    assertThat(requestPublish("narrow", createWideBuild(100, "string")).version()).isEqualTo(1);
    cluster.waitForOutcome("wide0", 1);
    assertThat(requestPublish("wide0", createBuild(names, "string")).version()).isEqualTo(2);
  }

  @Test
  void moreColumnsWithShorterNamesCountAsGrowth() {
    List<String> names = IntStream.range(0, COLUMN_COUNT).mapToObj(index -> "f" + index).toList();
    List<String> longNames = IntStream.range(0, 500).mapToObj("%0500d"::formatted).toList();
    cluster.waitForOutcome(
        TABLE, requestPublish(TABLE, createBuild(longNames, "string")).version());
    for (int index = 0; index < 40; index++) {
      assertThat(
              requestPublish(
                      "wide" + index, createBuild(names.subList(0, COLUMN_COUNT - 20), "string"))
                  .version())
          .isEqualTo(1);
    }

    PublishResult result =
        cluster.publishBuild(
            new PublishRequest(TABLE, createBuild(names, "string").buildId(), true, "key", null));

    assertThat(result.reason()).contains("all tables may have 655360 value columns");
  }

  @Test
  void tableWithOver24MebibytesOfCompressibleNamesIsRefused() {
    List<String> names = IntStream.range(0, COLUMN_COUNT).mapToObj("%01537d"::formatted).toList();

    assertThat(requestPublish(TABLE, createBuild(names, "string")).reason())
        .contains("may take 25165824 bytes");
  }

  private void swapToWideBuild() {
    swapTo(createWideBuild(COLUMN_COUNT, "string"));
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }

  private BuildDescription createWideBuild(int columnCount, String type) {
    return createBuild(
        IntStream.range(0, columnCount).mapToObj(index -> "feature_" + index).toList(), type);
  }

  /** The names of one such build count as about 3.5 MB. */
  private BuildDescription createBuildWithRandomNames() {
    return createBuild(createRandomNames(COLUMN_COUNT), "string");
  }

  private static List<String> createRandomNames(int count) {
    Random random = new Random(1);
    return Stream.generate(() -> new BigInteger(720, random).toString(16)).limit(count).toList();
  }

  private BuildDescription createBuild(List<String> names, String type) {
    return cluster.blobStore.addBuild(
        new BuildDescription(
            new BuildId(cluster.random.nextLong()),
            0,
            1,
            1_000,
            0,
            "key",
            names,
            List.of(100L, 100L),
            null,
            Map.of(),
            names.stream().map(name -> new ColumnSummary(name, type, 0, 1_000, Map.of())).toList(),
            0));
  }
}

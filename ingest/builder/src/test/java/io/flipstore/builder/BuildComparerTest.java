package io.flipstore.builder;

import static io.flipstore.builder.ListSource.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.flipstore.builder.BuildDiff.Change;
import io.flipstore.builder.BuildDiff.ColumnChange;
import io.flipstore.builder.BuildDiff.Example;
import io.flipstore.builder.BuildDiff.Excerpt;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BuildComparerTest {
  private static final long OLD_SEED = 1;
  private static final List<String> ONE_COLUMN = List.of("segment");

  private final InMemoryBlobStore store = new InMemoryBlobStore();

  @ParameterizedTest
  @CsvSource({"1, 5, 5", "1, 3, 7", "1, 7, 1", "2, 5, 5", "2, 1, 7"})
  void countsExactlyForAnySeedAndPartitionCount(long seed, int oldCount, int newCount)
      throws IOException {
    Manifest oldBuild = buildTable(generateRecords(0, 5000, false), ONE_COLUMN, OLD_SEED, oldCount);
    Manifest newBuild = buildTable(generateRecords(300, 5700, true), ONE_COLUMN, seed, newCount);

    BuildDiff diff = createComparer(oldBuild, newBuild).compareAll();

    assertThat(getCounts(diff)).containsExactly(700L, 300L, 1175L, 3525L);
    assertThat(diff.isEstimate()).isFalse();
    assertThat(diff.columns()).containsExactly(new ColumnChange("segment", 1175, 0.25));
    assertThat(diff.examples()).hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(longs = {OLD_SEED, 2})
  void sampleEstimatesTheCounts(long seed) throws IOException {
    Manifest oldBuild = buildTable(generateRecords(0, 150_000, false), ONE_COLUMN, OLD_SEED, 16);
    Manifest newBuild = buildTable(generateRecords(30_000, 210_000, true), ONE_COLUMN, seed, 16);

    BuildDiff diff = createComparer(oldBuild, newBuild).compareSample();

    assertThat(diff.isEstimate()).isTrue();
    assertThat(diff.comparedKeyCount()).isLessThan(150_000);
    assertThat(getCounts(diff))
        .zipSatisfy(
            List.of(60_000L, 30_000L, 30_000L, 90_000L),
            (actual, expected) -> assertThat(actual).isCloseTo(expected, withinPercentage(15)));
  }

  @ParameterizedTest
  @ValueSource(longs = {OLD_SEED, 2})
  void comparesWithAnEmptyBuild(long seed) throws IOException {
    Manifest empty = buildTable(List.of(), ONE_COLUMN, OLD_SEED, 2);
    Manifest full = buildTable(generateRecords(0, 50, false), ONE_COLUMN, seed, 3);

    assertThat(getCounts(createComparer(empty, full).compareAll()))
        .containsExactly(50L, 0L, 0L, 0L);
    assertThat(getCounts(createComparer(full, empty).compareSample()))
        .containsExactly(0L, 50L, 0L, 0L);
  }

  @Test
  void countsChangesByColumn() throws IOException {
    Manifest oldBuild =
        buildTable(
            List.of(
                createRecord("a", "{\"n\":1,\"s\":\"x\\\"\",\"list\":[1,{\"s\":2}],\"old\":null}"),
                createRecord("b", "{\"n\":1,\"s\":\"y\",\"list\":[],\"old\":true}")),
            List.of("n", "s", "list", "old"),
            OLD_SEED,
            1);
    Manifest newBuild =
        buildTable(
            List.of(
                createRecord("a", "{\"s\":\"x\\\"\",\"list\":[1,{\"s\":3}],\"n\":1}"),
                createRecord("b", "{\"s\":\"y\",\"list\":[],\"n\":12}")),
            List.of("s", "list", "n"),
            OLD_SEED,
            1);

    BuildDiff diff = createComparer(oldBuild, newBuild).compareAll();

    assertThat(diff.columns())
        .containsExactly(
            new ColumnChange("s", 0, 0),
            new ColumnChange("list", 1, 0.5),
            new ColumnChange("n", 1, 0.5),
            new ColumnChange("old", 2, 1));
    assertThat(diff.examples())
        .map(Example::changedColumns)
        .containsExactlyInAnyOrder(List.of("list", "old"), List.of("n", "old"));
  }

  @Test
  void examplesTruncateTextAndEncodeBinaryData() throws IOException {
    byte[] binaryKey = {(byte) 0xFF};
    Manifest oldBuild =
        buildTable(List.of(Map.entry(binaryKey, new byte[0])), ONE_COLUMN, OLD_SEED, 1);
    Manifest newBuild =
        buildTable(List.of(createRecord("a", "😀".repeat(201))), ONE_COLUMN, OLD_SEED, 1);

    assertThat(createComparer(oldBuild, newBuild).compareAll().examples())
        .containsExactly(
            new Example(
                Change.ADDED,
                new Excerpt("a", false, false),
                null,
                new Excerpt("😀".repeat(200), false, true),
                List.of()),
            new Example(
                Change.REMOVED,
                new Excerpt("/w==", true, false),
                new Excerpt("", false, false),
                null,
                List.of()));
  }

  /** The file has one block, and then one extent. */
  @ParameterizedTest
  @ValueSource(ints = {10, 4200})
  void damagedFileFailsTheComparison(int offset) throws IOException {
    Manifest build =
        buildTable(List.of(createRecord("a", "0123456789".repeat(500))), ONE_COLUMN, OLD_SEED, 1);
    String key = BucketLayout.getPartitionKey(build.table(), build.buildId(), 0);
    byte[] damaged = store.get(key, /* maxBytes= */ 1 << 30).orElseThrow();
    damaged[offset] ^= 1;
    store.put(key, damaged);

    assertThatThrownBy(() -> createComparer(build, build).compareAll())
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContainingAll(key, "checksum");
  }

  /** Has packed, raw and out-of-line values. {@code isChanged} changes every fourth. */
  private static List<Map.Entry<byte[], byte[]>> generateRecords(
      int start, int end, boolean isChanged) {
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int index = start; index < end; index++) {
      String value = Integer.toHexString(index).repeat(index % 997 < 2 ? 900 : index % 5);
      records.add(createRecord("key-" + index, isChanged && index % 4 == 0 ? value + "!" : value));
    }
    return records;
  }

  private Manifest buildTable(
      List<Map.Entry<byte[], byte[]>> records, List<String> columns, long seed, int partitionCount)
      throws IOException {
    BuildSettings settings =
        BuildSettings.DEFAULTS.withHashSeed(seed).withPartitionCount(partitionCount);
    return new TableBuilder(store, settings, BuildProgress.NONE)
        .build(
            "cookies",
            new ListSource(records) {
              @Override
              public List<String> getValueColumns() {
                return columns;
              }
            });
  }

  private BuildComparer createComparer(Manifest oldBuild, Manifest newBuild) {
    return new BuildComparer(store, oldBuild, newBuild, BuildSettings.DEFAULTS, BuildProgress.NONE);
  }

  private static List<Long> getCounts(BuildDiff diff) {
    return List.of(
        diff.addedCount(), diff.removedCount(), diff.changedCount(), diff.unchangedCount());
  }
}

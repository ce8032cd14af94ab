package io.flipstore.builder;

import static io.flipstore.builder.ListSource.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.format.RowChanges;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentSummaryTest {
  private static final BuildSettings SETTINGS =
      BuildSettings.DEFAULTS.withThreadCount(2).withHashSeed(1L);

  private final BlobStore store = new InMemoryBlobStore();

  @ParameterizedTest
  @CsvSource({"4, 4", "1, 16", "16, 1", "3, 7", "7, 3"})
  void countsChangesExactlyForAnyPartitionCounts(int baseCount, int newCount) throws IOException {
    Manifest base =
        buildTable(
            SETTINGS.withPartitionCount(baseCount),
            createRecords(0, 9000, ContentSummaryTest::createValue));
    List<Map.Entry<byte[], byte[]>> records =
        createRecords(600, 9900, key -> createValue(key) + (key % 3 == 0 ? "changed" : ""));
    records.addAll(List.copyOf(records.subList(0, 1000)));

    RowChanges changes =
        buildTable(SETTINGS.withPartitionCount(newCount), records).content().changes();

    assertThat(changes)
        .isEqualTo(new RowChanges(base.buildId(), 900, 600, 2800, changes.baseTopValueRatio()));
  }

  @Test
  void countsChangesWithoutPatchAndRecordsCollapse() throws IOException {
    Manifest base = buildTable(SETTINGS, createRecords(0, 9000, ContentSummaryTest::createValue));

    Manifest collapsed = buildTable(SETTINGS, createRecords(0, 9000, _ -> "[1]".repeat(50)));

    assertThat(base.content().topValueRatio()).isLessThan(0.01);
    assertThat(collapsed.getSavedBytes()).isZero();
    assertThat(collapsed.content().topValueRatio()).isEqualTo(1);
    assertThat(collapsed.content().changes())
        .isEqualTo(new RowChanges(base.buildId(), 0, 0, 9000, base.content().topValueRatio()));
  }

  @Test
  void repeatedRowsAndSmallTablesShowNoCollapse() throws IOException {
    List<Map.Entry<byte[], byte[]>> records = createRecords(0, 200, key -> "v" + key);
    records.addAll(Collections.nCopies(50_000, records.getFirst()));

    assertThat(buildTable(SETTINGS, records).content().topValueRatio()).isEqualTo(1 / 200.0);
    assertThat(buildTable(SETTINGS, createRecords(0, 99, _ -> "v")).content().topValueRatio())
        .isNull();
  }

  @Test
  void changesAreUnknownWithoutReadableBase() throws IOException {
    List<Map.Entry<byte[], byte[]>> records = createRecords(0, 9000, key -> "v" + key);
    Manifest base = buildTable(SETTINGS, records);
    assertThat(base.content().changes()).isNull();
    assertThat(buildTable(SETTINGS.withBase(BaseBuild.NONE), records).content().changes()).isNull();
    store.delete(BucketLayout.getPartitionKey("table", base.buildId(), 1));

    assertThat(
            buildTable(SETTINGS.withBase(base.buildId().toString()), records).content().changes())
        .isNull();
  }

  /** Some values are stored out of line. */
  private static String createValue(int key) {
    return ("v" + key).repeat(key % 50 == 0 ? 1000 : 1);
  }

  private static List<Map.Entry<byte[], byte[]>> createRecords(
      int startKey, int endKey, IntFunction<String> values) {
    return new ArrayList<>(
        IntStream.range(startKey, endKey)
            .mapToObj(key -> createRecord("key-" + key, values.apply(key)))
            .toList());
  }

  private Manifest buildTable(BuildSettings settings, List<Map.Entry<byte[], byte[]>> records)
      throws IOException {
    return new TableBuilder(store, settings, BuildProgress.NONE)
        .build("table", new ListSource(records));
  }
}

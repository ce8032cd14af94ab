package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.FileFormatMarker;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DictionaryBuildTest {
  private static final String TABLE = "profiles";
  private static final int ROW_COUNT = 20_000;

  private final BlobStore store = new InMemoryBlobStore();

  @Test
  void markerSelectsFormatTwoAndChangesNoRecord() throws IOException {
    Manifest packed = buildTable(0);
    FileFormatMarker.writeMarker(store);

    Manifest compressed = buildTable(0);

    assertThat(packed.formatVersion()).isOne();
    assertThat(compressed.formatVersion()).isEqualTo(2);
    assertThat(new BuildRepository(store).readManifest(TABLE, compressed.buildId()))
        .contains(compressed);
    assertThat(compressed.getSizeBytes()).isLessThan(packed.getSizeBytes() / 3);
    assertThat(compressed.getContentDigest()).isPresent().isEqualTo(packed.getContentDigest());
    BuildInspector inspector = new BuildInspector(store, compressed);
    assertThat(inspector.verifyPartitions(BuildProgress.NONE)).isEmpty();
    assertThat(inspector.readStatistics()).allMatch(partition -> partition.dictionaryBytes() > 0);
    assertThat(inspector.readValues(List.of(createRow(7).getKey())))
        .map(Optional::orElseThrow)
        .containsExactly(createRow(7).getValue());
  }

  @Test
  void diffComparesBuildsOfDifferentFormats() throws IOException {
    Manifest packed = buildTable(0);
    FileFormatMarker.writeMarker(store);

    BuildDiff diff =
        new BuildComparer(store, packed, buildTable(30), BuildSettings.DEFAULTS, BuildProgress.NONE)
            .compareAll();

    assertThat(List.of(diff.addedCount(), diff.removedCount(), diff.changedCount()))
        .containsExactly(30L, 30L, 0L);
  }

  @Test
  void nextBuildInheritsTheDictionaryAndGetsSmallPatches() throws IOException {
    FileFormatMarker.writeMarker(store);
    buildTable(0);

    Manifest next = buildTable(ROW_COUNT / 50);

    assertThat(next.formatVersion()).isEqualTo(2);
    assertThat(next.partitions()).allMatch(PartitionInfo::hasPatch);
    assertThat(next.getTransferBytes()).isLessThan(next.getSizeBytes() / 8);
    assertThat(new BuildInspector(store, next).verifyPartitions(BuildProgress.NONE)).isEmpty();
  }

  @Test
  void baseWithoutItsFirstFileStillGivesFormatTwo() throws IOException {
    FileFormatMarker.writeMarker(store);
    store.delete(BucketLayout.getPartitionKey(TABLE, buildTable(0).buildId(), 0));

    assertThat(buildTable(1).formatVersion()).isEqualTo(2);
  }

  private Manifest buildTable(int firstRow) throws IOException {
    return new TableBuilder(
            store,
            BuildSettings.DEFAULTS.withThreadCount(2).withPartitionCount(4).withHashSeed(1L),
            BuildProgress.NONE)
        .build(
            TABLE,
            new ListSource(
                IntStream.range(firstRow, firstRow + ROW_COUNT)
                    .mapToObj(DictionaryBuildTest::createRow)
                    .toList()));
  }

  private static Map.Entry<byte[], byte[]> createRow(int index) {
    return ListSource.createRecord(
        "key-" + index,
        "{\"household_id\":\"%x\",\"device_type\":\"%s\",\"visit_count\":%d}"
            .formatted(index * 0x9E37_79B9, index % 3 == 0 ? "mobile" : "desktop", index % 97));
  }
}

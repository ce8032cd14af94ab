package io.flipstore.builder;

import static io.flipstore.builder.ListSource.createRecord;
import static io.flipstore.builder.ListSource.generateRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import io.flipstore.format.FileHandle;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.format.Sha256;
import io.flipstore.input.InputException;
import io.flipstore.input.InputExpectations;
import io.flipstore.input.RecordSource;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableBuilderTest {
  private static final String TABLE = "cookies";
  private static final long SMALL_MEMORY_BYTES = 1_000_000;

  @TempDir Path temporaryDirectory;
  @TempDir Path referenceDirectory;
  private InMemoryBlobStore store = new InMemoryBlobStore();
  private BuildSettings settings = BuildSettings.DEFAULTS.withThreadCount(4);
  private BuildProgress progress = BuildProgress.NONE;

  @AfterEach
  void checkTemporaryFilesAreDeleted() {
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  @Test
  void expectedRowCountIncludesRepeatedRows() throws IOException {
    List<Map.Entry<byte[], byte[]>> records = generateRecords(5_000);
    records.add(records.getFirst());
    settings = settings.withTemporaryDirectory(temporaryDirectory);

    for (long wrongCount : List.of(5_000L, 5_002L)) {
      settings = settings.withExpectations(new InputExpectations(wrongCount, false));
      assertThatThrownBy(() ->
              new TableBuilder(store, settings, progress).build(TABLE, new ListSource(records)))
          .hasMessageContaining("5001 rows, but --expect-rows is " + wrongCount);
      assertThat(store.list("")).isEmpty();
    }
    settings = settings.withExpectations(new InputExpectations(5_001L, false));
    assertThat(
            new TableBuilder(store, settings, progress)
                .build(TABLE, new ListSource(records))
                .getRecordCount())
        .isEqualTo(5_000);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 4, 1000000000",
    "10, 64, 4, 1000000000",
    "50000, 1, 1, 1000000",
    "50000, 7, 4, 1000000000",
    "50000, 13, 1, 1000000",
    "3000, 1500, 3, 1000000000"
  })
  void filesDependOnlyOnRecordsAndPartitionSpec(
      int recordCount, int partitionCount, int threadCount, long memoryBytes) throws IOException {
    settings =
        settings
            .withPartitionCount(partitionCount)
            .withThreadCount(threadCount)
            .withMemoryBytes(memoryBytes);

    Manifest manifest = buildAndCompareWithReference(generateRecords(recordCount));

    assertThat(manifest.getRecordCount()).isEqualTo(recordCount);
    assertThat(manifest.getPartitionCount()).isEqualTo(partitionCount);
  }

  @Test
  void storesManifestAndRemovesMarker() throws IOException {
    settings = settings.withBuildId(new BuildId(5)).withHashSeed(-9L);

    Manifest manifest = buildTable(new ListSource(generateRecords(10)));

    assertThat(new BuildRepository(store).readManifest(TABLE, new BuildId(5))).contains(manifest);
    assertThat(manifest.hashSeed()).isEqualTo(-9);
    assertThat(manifest.keyColumn()).isEqualTo("id");
    assertThat(manifest.valueColumns()).containsExactly("segment");
    assertThat(store.list("")).hasSize(2);
  }

  @Test
  void refusesToOverwriteBuild() throws IOException {
    settings = settings.withBuildId(new BuildId(5));
    Manifest first = buildTable(new ListSource(generateRecords(10)));

    assertThatThrownBy(() -> buildTable(new ListSource(generateRecords(20))))
        .hasMessageContaining("already has a build with id 0000000000000005");
    assertThat(new BuildInspector(store, first).verifyPartitions(progress)).isEmpty();
  }

  @Test
  void buildsRecordsAtTheSizeLimitsWithLessMemoryThanOneRecord() throws IOException {
    settings = settings.withMemoryBytes(SMALL_MEMORY_BYTES);
    var records = generateRecords(5000);
    records.add(createRecord("k".repeat(Limits.MAX_KEY_BYTES), "v".repeat(Limits.MAX_VALUE_BYTES)));
    records.add(createRecord("", ""));

    assertThat(buildAndCompareWithReference(records).getRecordCount()).isEqualTo(5002);
  }

  @Test
  void collapsesIdenticalDuplicatesThatExceedTheMemory() throws IOException {
    settings = settings.withMemoryBytes(SMALL_MEMORY_BYTES);
    var records = generateRecords(2000);
    records.addAll(generateRecords(1000));
    records.addAll(Collections.nCopies(50_000, records.get(7)));

    assertThat(buildAndCompareWithReference(records).getRecordCount()).isEqualTo(2000);
  }

  @Test
  void conflictNamesTwoLinesWithDifferentValuesButNotTheKey() throws IOException {
    settings = settings.withMemoryBytes(SMALL_MEMORY_BYTES);
    var records = generateRecords(10);
    records.addAll(Collections.nCopies(50_000, records.get(2)));
    records.add(createRecord("key-2", "other"));
    records.add(records.get(2));

    assertBuildFails(
        new ListSource(records),
        "1 key has",
        Sha256.hashBytes(records.get(2).getKey()) + ": rows.csv line 3 and rows.csv line 50011");
    assertThatThrownBy(() -> buildTable(new ListSource(records))).hasMessageNotContaining("key-2");
  }

  @Test
  void countsAllConflictsButListsFew() {
    settings = settings.withPartitionCount(8);
    var records = generateRecords(20_000);
    generateRecords(15_000)
        .forEach(record -> records.add(Map.entry(record.getKey(), new byte[] {0})));

    assertThatThrownBy(() -> buildTable(new ListSource(records)))
        .isInstanceOf(InputException.class)
        .message()
        .contains("15000 keys have", "The key column is 'id'")
        .hasLineCount(7);
  }

  @Test
  void malformedInputFailsTheBuild() throws IOException {
    assertBuildFails(createMalformedSource(), "3 malformed rows");
  }

  @Test
  void oversizedKeyFailsTheBuild() throws IOException {
    assertBuildFails(
        new ListSource(List.of(createRecord("k".repeat(4097), ""))),
        "Key length is 4097 bytes, expected at most 4096");
  }

  @Test
  void failedUploadDeletesTheOtherPartitions() throws IOException {
    settings = settings.withPartitionCount(40);
    store =
        new InMemoryBlobStore() {
          @Override
          public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256)
              throws IOException {
            if (key.endsWith("00020.partition")) {
              throw new IOException("upload refused");
            }
            return super.putFileIfAbsent(key, file, sha256);
          }
        };

    assertBuildFails(new ListSource(generateRecords(5000)), "upload refused");
  }

  @Test
  void buildHasMarkerAndNoManifestUntilTheLastUploadEnds() throws IOException {
    settings = settings.withPartitionCount(20).withBuildId(new BuildId(5));
    store =
        new InMemoryBlobStore() {
          @Override
          public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256)
              throws IOException {
            boolean isCreated = super.putFileIfAbsent(key, file, sha256);
            assertThat(head(BucketLayout.getManifestKey(TABLE, new BuildId(5)))).isEmpty();
            assertThat(head(BucketLayout.getMarkerKey(TABLE, new BuildId(5)))).isPresent();
            return isCreated;
          }
        };

    assertThat(buildTable(new ListSource(generateRecords(5000))).getRecordCount()).isEqualTo(5000);
  }

  @Test
  void closesSpillFilesAfterSuccessAndFailure() throws IOException {
    settings = settings.withMemoryBytes(SMALL_MEMORY_BYTES).withPartitionCount(100);
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long initialCount = system.getOpenFileDescriptorCount();

    assertBuildFails(createMalformedSource(), "malformed");
    buildTable(new ListSource(generateRecords(50_000)));

    // Class loading may open a few jars; a leak would hold at least one file per partition.
    assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 90);
  }

  @Test
  void reportsBothPhasesToCompletion() throws IOException {
    Map<BuildProgress.Phase, Double> lastFractions = new LinkedHashMap<>();
    progress = lastFractions::put;

    buildTable(new ListSource(generateRecords(5000)));

    assertThat(lastFractions)
        .containsExactly(
            Map.entry(BuildProgress.Phase.READING, 1.0),
            Map.entry(BuildProgress.Phase.WRITING, 1.0));
  }

  private static RecordSource createMalformedSource() {
    return new ListSource(generateRecords(50_000)) {
      @Override
      void checkInput() throws IOException {
        throw new InputException("3 malformed rows");
      }
    };
  }

  private Manifest buildTable(RecordSource source) throws IOException {
    return new TableBuilder(store, settings.withTemporaryDirectory(temporaryDirectory), progress)
        .build(TABLE, source);
  }

  private void assertBuildFails(RecordSource source, String... messageParts) throws IOException {
    assertThatThrownBy(() -> buildTable(source)).hasMessageContainingAll(messageParts);
    assertThat(store.list("")).isEmpty();
  }

  /** The reference files come from a plain in-memory comparison sort. */
  private Manifest buildAndCompareWithReference(List<Map.Entry<byte[], byte[]>> records)
      throws IOException {
    Manifest manifest = buildTable(new ListSource(records));
    for (int partition = 0; partition < manifest.getPartitionCount(); partition++) {
      Path reference = referenceDirectory.resolve(partition + ".partition");
      PartitionSpec spec =
          new PartitionSpec(
              manifest.buildId(), manifest.hashSeed(), partition, manifest.getPartitionCount());
      assertThat(manifest.partitions().get(partition))
          .isEqualTo(PartitionFiles.write(reference, spec, records));
      byte[] expected = Files.readAllBytes(reference);
      byte[] actual =
          store
              .get(
                  BucketLayout.getPartitionKey(TABLE, manifest.buildId(), partition),
                  expected.length)
              .orElseThrow();
      assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
    }
    return manifest;
  }
}

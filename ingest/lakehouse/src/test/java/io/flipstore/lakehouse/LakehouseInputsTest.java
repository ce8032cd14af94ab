package io.flipstore.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.InputSnapshot;
import io.flipstore.format.InputStatistics;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Reads the tables of {@code fixtures/tables.sql}, which are in another directory than they were.
 */
class LakehouseInputsTest {
  private record Content(List<String> records, InputStatistics statistics) {}

  @TempDir private Path directory;
  private final InMemoryBlobStore bucket = new InMemoryBlobStore();

  @ParameterizedTest
  @CsvSource({
    "delta_deletes,,49",
    "delta_deletes,1,51",
    "delta_partitions,,3",
    "delta_by_name,,31",
    "delta_by_id,,10",
    "iceberg_positions,,51",
    "iceberg_positions,audited,51",
    "iceberg_vectors,,41",
    "iceberg_evolved,,31",
    "iceberg_equality,,38",
    "iceberg_imported,,10"
  })
  void tableGivesTheRecordsOfItsExportBySpark(String name, String snapshot, int rowCount)
      throws IOException {
    Path table = extractFiles(name);
    Content expected = readExport(name + (snapshot == null ? "" : "@" + snapshot));
    assertThat(expected.records()).hasSize(rowCount);
    SnapshotSelection selection = new SnapshotSelection(snapshot, false);

    for (String input : List.of(table.toString(), uploadTable(table))) {
      Content actual = readTable(input, selection);
      assertThat(actual.records()).isEqualTo(expected.records());
      assertThat(actual.statistics().values()).isEqualTo(expected.statistics().values());
    }
  }

  @ParameterizedTest
  @CsvSource({"delta_deletes,delta", "iceberg_equality,iceberg"})
  void recordedSnapshotSelectsTheSameRows(String name, String format) throws IOException {
    Path table = extractFiles(name);
    Content current = readTable(table);
    InputSnapshot snapshot = current.statistics().snapshot();

    assertThat(snapshot).isEqualTo(new InputSnapshot(format, table.toString(), snapshot.id()));
    assertThat(readTable(table.toString(), new SnapshotSelection(snapshot.id(), false)))
        .isEqualTo(current);
  }

  @Test
  void deltaCheckpointReplacesTheCommitsBeforeIt() throws IOException {
    Path table = extractFiles("delta_deletes");
    for (int version = 0; version < 3; version++) {
      Files.delete(table.resolve("_delta_log/%020d.json".formatted(version)));
    }

    assertThat(readTable(table).records()).isEqualTo(readExport("delta_deletes").records());
  }

  @ParameterizedTest
  @CsvSource({
    "delta_deletes,99,version 99",
    "delta_deletes,main,must be a version number",
    "iceberg_positions,7,no snapshot id",
    "iceberg_orc,,format ORC",
    "delta_variant,,has the unsupported type variant",
    "expected,1,need a Delta Lake or Iceberg table"
  })
  void unreadableSnapshotIsRefusedByName(String name, String snapshot, String message)
      throws IOException {
    String table = extractFiles(name).toString();

    assertThatThrownBy(() -> readTable(table, new SnapshotSelection(snapshot, false)))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"futureFeature", "catalogManaged"})
  void unreadableDeltaFeatureIsRefusedByName(String feature) throws IOException {
    Path table = extractFiles("delta_variant");
    Files.writeString(
        table.resolve("_delta_log/%020d.json".formatted(1)),
        """
        {"protocol":{"minReaderVersion":3,"minWriterVersion":7,"readerFeatures":["%s"],"writerFeatures":["%<s"]}}
        """
            .formatted(feature));

    assertThatThrownBy(() -> readTable(table))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(feature);
  }

  @Test
  void unsupportedColumnCanBeOmitted() throws IOException {
    InputSettings settings =
        new InputSettings(null, List.of("count"), null, UTF_8, 0, CsvSettings.DEFAULTS);
    String table = extractFiles("delta_variant").toString();

    assertThat(
            readSource(openTable(table, SnapshotSelection.CURRENT, settings).orElseThrow())
                .records())
        .containsExactly("k=1");
  }

  @ParameterizedTest
  @CsvSource({
    "delta_deletes,deletion_vector_.*",
    "delta_deletes,part-.*",
    "iceberg_vectors,.*puffin",
    "iceberg_positions,.*-deletes.parquet",
    "iceberg_positions,.*-m0.avro"
  })
  void missingOrTruncatedFileFailsTheRead(String name, String fileRegex) throws IOException {
    Path table = extractFiles(name);
    List<Path> files =
        listFiles(table).stream()
            .filter(file -> file.getFileName().toString().matches(fileRegex))
            .toList();
    for (Path file : files) {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 10));
    }
    String url = uploadTable(table);
    assertThatThrownBy(() -> readTable(table)).isInstanceOf(InputException.class);
    assertThatThrownBy(() -> readTable(url, SnapshotSelection.CURRENT))
        .isInstanceOf(InputException.class);

    for (Path file : files) {
      Files.delete(file);
    }
    assertThatThrownBy(() -> readTable(table))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("does not exist");
  }

  @Test
  void truncatedManifestListFailsTheRead() throws IOException {
    Path table = extractFiles("iceberg_positions");
    for (Path file : listFiles(table)) {
      if (file.getFileName().toString().startsWith("snap-")) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 30));
      }
    }

    assertThatThrownBy(() -> readTable(table)).hasMessageContainingAll("snap-", "truncated");
  }

  @Test
  void emptyDeltaCommitFailsTheRead() throws IOException {
    Path table = extractFiles("delta_deletes");
    Files.writeString(table.resolve("_delta_log/%020d.json".formatted(4)), "");

    assertThatThrownBy(() -> readTable(table)).hasMessageContaining("4.json: the commit is empty");
  }

  @Test
  void deltaCommitWithoutItsLastLineFailsTheRead() throws IOException {
    Path table = extractFiles("delta_deletes");
    Path commit = table.resolve("_delta_log/%020d.json".formatted(0));
    List<String> lines = Files.readAllLines(commit);
    Files.write(commit, lines.subList(0, lines.size() - 1));

    assertThatThrownBy(() -> readTable(table.toString(), new SnapshotSelection("0", false)))
        .hasMessageContaining("has 2 data files in its log, but 3 in its checksum file");
  }

  @ParameterizedTest
  @CsvSource({"0,3,true", "0,3,false", "1,1,false", "2,1,false", "4,1,true", "4,1,false"})
  void deltaCommitThatLacksAnyNumberOfFileActionsFailsTheRead(
      int version, int minLineCount, boolean hasVersionChecksums) throws IOException {
    Path table = extractFiles("delta_deletes");
    if (!hasVersionChecksums) {
      deleteVersionChecksums(table);
    }
    SnapshotSelection selection = new SnapshotSelection(Integer.toString(version), false);
    assertThat(readTable(table.toString(), selection).records()).isNotEmpty();
    Path commit = getCommit(table, version);
    List<String> lines = Files.readAllLines(commit);
    assertThat(lines).hasSizeGreaterThan(minLineCount);

    for (int lineCount = minLineCount; lineCount < lines.size(); lineCount++) {
      Files.write(commit, lines.subList(0, lineCount));
      for (String input : List.of(table.toString(), uploadTable(table))) {
        assertThatThrownBy(() -> readTable(input, selection))
            .hasMessageFindingMatch(
                "adds the file twice|"
                    + (hasVersionChecksums ? "checksum file" : "operationMetrics"));
      }
    }
  }

  @Test
  void truncatedDeltaCommitFailsTheChecksumOfAnEarlierVersion() throws IOException {
    Path table = extractFiles("delta_by_id");
    Files.delete(table.resolve("_delta_log/%020d.crc".formatted(2)));
    assertThat(readTable(table).records()).hasSize(10);
    List<String> lines = Files.readAllLines(getCommit(table, 0));
    Files.write(getCommit(table, 0), lines.subList(1, lines.size() - 1));

    assertThatThrownBy(() -> readTable(table)).hasMessageContaining("version 1 has 1 data files");
  }

  @Test
  void truncatedDeltaCommitWithUnchangedTotalsFailsTheRead() throws IOException {
    Path table = extractFiles("delta_variant");
    Files.copy(
        table.resolve("_delta_log/%020d.crc".formatted(0)),
        table.resolve("_delta_log/%020d.crc".formatted(1)));
    Files.writeString(
        getCommit(table, 1),
        """
        {"commitInfo":{"operationMetrics":{"num_added_files":1,"num_removed_files":1}}}
        """);

    assertThatThrownBy(() -> readTable(table)).hasMessageContaining("operationMetrics");
  }

  @Test
  void deletionVectorWithoutItsRemoveActionFailsTheRead() throws IOException {
    Path table = extractFiles("delta_deletes");
    deleteVersionChecksums(table);
    Files.write(getCommit(table, 4), Files.readAllLines(getCommit(table, 4)).subList(1, 2));

    assertThatThrownBy(() -> readTable(table)).hasMessageContaining("adds the file twice");
  }

  @Test
  void deltaMetricsMayCountAFileWithoutRows() throws IOException {
    Path table = extractFiles("delta_by_id");
    deleteVersionChecksums(table);
    String content = Files.readString(getCommit(table, 0));
    assertThat(content).contains("\"numFiles\":\"2\"");
    Files.writeString(
        getCommit(table, 0), content.replace("\"numFiles\":\"2\"", "\"numFiles\":\"3\""));

    assertThat(readTable(table).records()).hasSize(10);
  }

  @Test
  void mergeMetricsOfDeltaRsMayCountTheMetadataAction() throws IOException {
    Path table = extractFiles("delta_by_id");
    deleteVersionChecksums(table);
    Path commit = getCommit(table, 0);
    String content = Files.readString(commit);
    assertThat(content).contains("\"numFiles\":\"2\"", "\"metaData\"");
    Files.writeString(
        commit, content.replace("\"numFiles\":\"2\"", "\"num_target_files_added\":3"));
    assertThat(readTable(table).records()).hasSize(10);

    Files.writeString(
        commit, content.replace("\"numFiles\":\"2\"", "\"num_target_files_added\":4"));
    assertThatThrownBy(() -> readTable(table)).hasMessageContaining("operationMetrics");
  }

  @Test
  void truncatedDeltaCommitFailsItsHadoopChecksum() throws IOException {
    Path table = extractFiles("delta_by_id");
    deleteVersionChecksums(table);
    Path commit = getCommit(table, 2);
    byte[] content = Files.readAllBytes(commit);
    ByteBuffer checksums = ByteBuffer.allocate(8 + 4 * Math.ceilDiv(content.length, 512));
    checksums.put("crc\0".getBytes(UTF_8)).putInt(512);
    for (int offset = 0; offset < content.length; offset += 512) {
      CRC32 checksum = new CRC32();
      checksum.update(content, offset, Math.min(512, content.length - offset));
      checksums.putInt((int) checksum.getValue());
    }
    Files.write(commit.resolveSibling("." + commit.getFileName() + ".crc"), checksums.array());
    assertThat(readTable(table).records()).hasSize(10);

    Files.write(commit, Files.readAllLines(commit).subList(0, 1));

    for (String input : List.of(table.toString(), uploadTable(table))) {
      assertThatThrownBy(() -> readTable(input, SnapshotSelection.CURRENT))
          .hasMessageContaining("does not match Hadoop's checksum file");
    }
  }

  @Test
  @ExpectedToFail("The remaining lines are a valid commit, and no other file describes it")
  void truncatedDeltaCommitWithoutChecksumsAndMetricsFailsTheRead() throws IOException {
    Path table = extractFiles("delta_by_id");
    deleteVersionChecksums(table);
    List<String> lines = Files.readAllLines(getCommit(table, 0));
    Files.write(getCommit(table, 0), lines.subList(1, lines.size() - 1));

    assertThatThrownBy(() -> readTable(table)).isInstanceOf(InputException.class);
  }

  @Test
  void copiedTableIsFoundThroughDotSegments() throws IOException {
    Path table = extractFiles("iceberg_imported");

    assertThat(readTable(table.resolve("metadata/./v4.metadata.json"))).isEqualTo(readTable(table));
  }

  @Test
  @ExpectedToFail("Delta Kernel cannot parse a schema with the type void")
  void deltaColumnOfTypeVoidIsOmitted() throws IOException {
    Path table = extractFiles("delta_variant");
    Path commit = table.resolve("_delta_log/%020d.json".formatted(0));
    Files.writeString(commit, Files.readString(commit).replace("\\\"variant\\\"", "\\\"void\\\""));
    Files.delete(table.resolve("_delta_log/%020d.crc".formatted(0)));

    assertThat(readTable(table).records()).containsExactly("k=1");
  }

  @Test
  void directoryOfACatalogTableNeedsItsMetadataFileOrAnOption() throws IOException {
    Path table = extractFiles("iceberg_imported");
    Content expected = readTable(table);
    Path committed = table.resolve("metadata/00009-first.metadata.json");
    Files.move(table.resolve("metadata/v4.metadata.json"), committed);
    SnapshotSelection newest = new SnapshotSelection(null, true);

    assertThatThrownBy(() -> readTable(table))
        .hasMessageContainingAll(committed.toString(), "--newest-metadata");
    assertThat(readTable(committed)).isEqualTo(expected);
    assertThat(readTable(table.toString(), newest)).isEqualTo(expected);

    Files.copy(committed, table.resolve("metadata/00009-second.metadata.json"));
    assertThatThrownBy(() -> readTable(table.toString(), newest))
        .hasMessageContaining("Several files");
  }

  @Test
  void tableInABucketCannotNameALocalFile() throws IOException {
    Path table = extractFiles("delta_by_id");
    Path localFile = extractFiles("expected").resolve("delta_by_id.parquet");
    Files.writeString(
        table.resolve("_delta_log/%020d.json".formatted(3)),
        """
        {"add":{"path":"%s","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(localFile.toUri(), Files.size(localFile)));
    String url = uploadTable(table);

    assertThatThrownBy(() -> readTable(url, SnapshotSelection.CURRENT))
        .hasMessageContaining("a table in a bucket names the local file");
  }

  @Test
  void otherInputIsNoTable() throws IOException {
    Path export = extractFiles("expected");
    Files.writeString(Files.createDirectory(export.resolve("metadata")).resolve("a.json"), "{}");

    for (String input :
        List.of(
            export.toString(), export + "/delta_by_id.parquet", uploadTable(export), "absent")) {
      assertThat(openTable(input, SnapshotSelection.CURRENT, InputSettings.DEFAULTS)).isEmpty();
    }
  }

  private static Path getCommit(Path table, int version) {
    return table.resolve("_delta_log/%020d.json".formatted(version));
  }

  private static void deleteVersionChecksums(Path table) throws IOException {
    for (Path file : listFiles(table.resolve("_delta_log"))) {
      if (file.toString().endsWith(".crc")) {
        Files.delete(file);
      }
    }
  }

  private Content readTable(Path table) throws IOException {
    return readTable(table.toString(), SnapshotSelection.CURRENT);
  }

  private Content readTable(String input, SnapshotSelection selection) throws IOException {
    return readSource(openTable(input, selection, InputSettings.DEFAULTS).orElseThrow());
  }

  private Optional<RecordSource> openTable(
      String input, SnapshotSelection selection, InputSettings settings) throws IOException {
    return LakehouseInputs.openTable(
        List.of(input), selection, settings, _ -> bucket, LiveManifestLookup.NONE);
  }

  private Content readExport(String name) throws IOException {
    List<String> inputs = List.of(extractFiles("expected") + "/" + name + ".parquet");
    return readSource(
        new FileSource(
            new InputLister(inputs, _ -> bucket),
            InputSettings.DEFAULTS,
            LiveManifestLookup.NONE,
            FileDecoder.SPLIT_BYTES));
  }

  private static Content readSource(RecordSource source) throws IOException {
    List<String> records = new ArrayList<>();
    RecordSink sink =
        (key, keyOffset, keyLength, value, valueOffset, valueLength, _) ->
            records.add(
                new String(key, keyOffset, keyLength, UTF_8)
                    + "="
                    + new String(value, valueOffset, valueLength, UTF_8));
    try (source;
        SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(sink)) {}
      reader.checkComplete();
      return new Content(records.stream().sorted().toList(), reader.getStatistics());
    }
  }

  private String uploadTable(Path table) throws IOException {
    for (Path file : listFiles(table)) {
      bucket.put(directory.relativize(file).toString(), Files.readAllBytes(file));
    }
    return "s3://lake/" + directory.relativize(table) + "/";
  }

  private static List<Path> listFiles(Path table) throws IOException {
    try (Stream<Path> files = Files.walk(table)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  /** Extracts one top-level directory, to a path with characters that a URL would escape. */
  private Path extractFiles(String name) throws IOException {
    Path root = directory.resolve("data lake%20");
    try (TarArchiveInputStream archive =
        new TarArchiveInputStream(
            new GZIPInputStream(getClass().getResourceAsStream("/tables.tar.gz")))) {
      for (var entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        if (!entry.isDirectory() && entry.getName().startsWith(name + "/")) {
          Path file = root.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.write(file, archive.readAllBytes());
        }
      }
    }
    return root.resolve(name);
  }
}

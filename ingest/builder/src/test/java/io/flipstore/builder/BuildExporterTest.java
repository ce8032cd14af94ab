package io.flipstore.builder;

import static io.flipstore.builder.ListSource.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.Manifest;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSource;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BuildExporterTest {
  private final InMemoryBlobStore store = new InMemoryBlobStore();
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void textRebuildsToTheSameDigest(ExportFormat format) throws IOException {
    List<Map.Entry<byte[], byte[]>> records = ListSource.generateRecords(3000);
    for (String text :
        List.of(
            " a ",
            "a,b",
            "\"",
            "a\r\nb\rc\n",
            "\\N",
            "a\\\\b",
            "null",
            "007",
            "---",
            "\ufeffa",
            "\ufffd😀\u2028",
            "a\0",
            "\u001a",
            "{\"a\": \"b\\\"c\"}",
            "x".repeat(4096))) {
      records.add(createRecord(text, text));
    }

    assertRoundTrip(records, format);
  }

  @Test
  void parquetHoldsBinaryKeysAndValues() throws IOException {
    List<Map.Entry<byte[], byte[]>> records = ListSource.generateRecords(100);
    byte[] largestValue = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(largestValue);
    records.add(Map.entry(new byte[] {(byte) 0xFF, 0}, new byte[0]));
    records.add(Map.entry(new byte[0], largestValue));

    assertRoundTrip(records, ExportFormat.PARQUET);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "PARQUET"})
  void exportsAnEmptyBuild(ExportFormat format) throws IOException {
    assertRoundTrip(List.of(), format);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL"})
  void textFormatRefusesBinaryDataAndKeepsTheExistingFile(ExportFormat format) throws IOException {
    Manifest build =
        buildTable(new ListSource(List.of(Map.entry(new byte[1], new byte[] {(byte) 0xC3}))));
    Path output = Files.writeString(getOutput(format), "earlier");

    assertThatThrownBy(() -> exportBuild(build, format))
        .hasMessageContainingAll("a value is not valid UTF-8", ".parquet");
    assertThat(output).hasContent("earlier");
    assertThat(directory.toFile().list()).hasSize(1);
  }

  @Test
  void csvRefusesRowsThatItsReaderFindsAmbiguous() throws IOException {
    for (Map.Entry<byte[], byte[]> record :
        List.of(
            createRecord("", "a"), createRecord("key", "value"), createRecord("a", "b,\\\\c"))) {
      List<Map.Entry<byte[], byte[]>> records = new ArrayList<>(List.of(record));
      Manifest build = buildTable(new ListSource(records));

      assertThatThrownBy(() -> exportBuild(build, ExportFormat.CSV))
          .hasMessageContainingAll("a build would refuse the file", ".parquet");
      assertThat(directory).isEmptyDirectory();
      assertRoundTrip(records, ExportFormat.JSONL);
      Files.delete(getOutput(ExportFormat.JSONL));
    }
  }

  @ParameterizedTest
  @EnumSource
  void missingPartitionLeavesNoFile(ExportFormat format) throws IOException {
    Manifest build = buildTable(new ListSource(ListSource.generateRecords(3000)));
    String key = BucketLayout.getPartitionKey(build.table(), build.buildId(), 2);
    store.delete(key);

    assertThatThrownBy(() -> exportBuild(build, format)).hasMessageContaining(key);
    assertThat(directory).isEmptyDirectory();
  }

  private void assertRoundTrip(List<Map.Entry<byte[], byte[]>> records, ExportFormat format)
      throws IOException {
    Manifest build = buildTable(new ListSource(records));

    exportBuild(build, format);

    assertThat(directory.toFile().list()).containsExactly("rows" + format.getExtension());
    try (RecordSource source =
        FileSource.open(
            List.of(getOutput(format).toString()),
            InputSettings.DEFAULTS,
            BlobStoreSettings.DEFAULTS)) {
      Manifest rebuilt = buildTable(source);
      assertThat(rebuilt.getRecordCount()).isEqualTo(records.size());
      assertThat(rebuilt.getContentDigest()).isPresent().isEqualTo(build.getContentDigest());
    }
  }

  private Manifest buildTable(RecordSource source) throws IOException {
    BuildSettings settings = BuildSettings.DEFAULTS.withPartitionCount(3).withHashSeed(1L);
    return new TableBuilder(store, settings, BuildProgress.NONE).build("cookies", source);
  }

  private void exportBuild(Manifest build, ExportFormat format) throws IOException {
    new BuildExporter(store, build, BuildProgress.NONE).exportBuild(getOutput(format), format);
  }

  private Path getOutput(ExportFormat format) {
    return directory.resolve("rows" + format.getExtension());
  }
}

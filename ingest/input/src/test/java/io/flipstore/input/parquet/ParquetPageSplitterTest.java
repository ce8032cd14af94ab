package io.flipstore.input.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import io.flipstore.input.InputSettings;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.decoder.FileCalendar;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.file.LocalFile;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.reader.Inputs;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.EndianUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A copy with small pages must have the values of its original. */
class ParquetPageSplitterTest {
  private static final Path RESOURCES = Path.of("src/test/resources");

  @AutoClose private final HardwoodContext context = ParquetDecoder.createContext();
  @TempDir Path directory;

  /** Returns the valid resources, and the samples if they are present. */
  static List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    Stream.of(
            "encodings-v1",
            "encodings-v2",
            "types",
            "nested",
            "empty-row-group",
            "snappy",
            "empty-compressed-page")
        .forEach(name -> files.add(RESOURCES.resolve(name + ".parquet")));
    Path samples = Path.of(System.getProperty("flipstore.samples.directory"));
    if (Files.isDirectory(samples)) {
      try (Stream<Path> paths = Files.walk(samples)) {
        paths
            .filter(path -> Files.isRegularFile(path) && path.toString().endsWith(".parquet"))
            .forEach(files::add);
      }
    }
    return files;
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void copyHasSameValues(Path file) throws IOException {
    List<String> expected = readValues(file);

    for (int pageBytes : List.of(1, 100, 1 << 20)) {
      assertThat(readValues(copyFile(file, pageBytes, column -> true))).isEqualTo(expected);
    }
  }

  @Test
  void copyOmitsColumnsThatAreNotSelected() throws Exception {
    Path file = RESOURCES.resolve("encodings-v2.parquet");
    InputSettings settings = Inputs.selectColumns("key", "dict");

    Path copy = copyFile(file, 100, column -> List.of("key", "dict").contains(column.name()));

    assertThat(Inputs.readPairs(copy, settings)).isEqualTo(Inputs.readPairs(file, settings));
  }

  /** Hardwood holds at least one range of each column at once. */
  @Test
  void readsLargeRowGroupInRangesThatFitTheHeap() throws Exception {
    Path file = copyFile(RESOURCES.resolve("large-last-page.parquet"), 10_000, column -> true);
    LongAccumulator maxRangeBytes = new LongAccumulator(Math::max, 0);
    BlobStore store =
        new InMemoryBlobStore() {
          @Override
          public BlobDownload openRange(String key, long offset, long length, Duration timeout)
              throws IOException {
            // A stream from the start only detects the format.
            maxRangeBytes.accumulate(offset == 0 ? 0 : length);
            return super.openRange(key, offset, length, timeout);
          }
        };
    store.putFile("a.parquet", file);
    System.setProperty(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY, Integer.toString(2 << 20));
    try {
      assertThat(
              Inputs.readRows(
                  new FileSource(
                      new InputLister(List.of("s3://bucket/a.parquet"), bucket -> store),
                      InputSettings.DEFAULTS,
                      LiveManifestLookup.NONE,
                      Inputs.SPLIT_BYTES)))
          .hasSize(6_144);
    } finally {
      System.clearProperty(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY);
    }

    assertThat(maxRangeBytes.get()).isBetween(1L, 512L << 10);
  }

  @Test
  void largeChunkOfListsIsCopiedOnlyWithoutOffsetIndex() throws Exception {
    Path file = copyFile(RESOURCES.resolve("large-list-page.parquet"), 100, column -> true);
    Path missingDirectory = directory.resolve("missing");
    System.setProperty(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY, Integer.toString(5 << 20));
    try {
      assertThat(ParquetPageSizeTest.countValueBytes(file, missingDirectory)).isEqualTo(1_945_500);

      appendFooterWithoutIndexes(file);
      assertThat(ParquetPageSizeTest.countValueBytes(file, directory)).isEqualTo(1_945_500);
      assertThatThrownBy(() -> ParquetPageSizeTest.countValueBytes(file, missingDirectory))
          .hasMessageContaining(missingDirectory.toString());
    } finally {
      System.clearProperty(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY);
    }
  }

  @Test
  void refusesPageWithWrongChecksum() {
    assertThatThrownBy(
            () -> copyFile(RESOURCES.resolve("damaged-page.parquet"), 100, column -> true))
        .hasMessageContaining("fails its CRC check");
  }

  @Test
  void refusesOversizedValueBeforeRepeatingIt() {
    Path file = RESOURCES.resolve("repeated-oversized-value.parquet");

    assertThatThrownBy(() -> copyFile(file, 100, column -> true))
        .hasMessageContaining("a value has 17000000 bytes");
  }

  private void appendFooterWithoutIndexes(Path file) throws IOException {
    ThriftCompactWriter footer = new ThriftCompactWriter();
    try (ParquetFileReader reader = openReader(file);
        OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
      FileMetaData metadata = reader.getFileMetaData();
      RowGroup rowGroup = metadata.rowGroups().get(0);
      List<ColumnChunk> chunks =
          rowGroup.columns().stream()
              .map(chunk -> new ColumnChunk(chunk.metaData(), null, null, null, null, ""))
              .toList();
      List<RowGroup> rowGroups =
          List.of(new RowGroup(chunks, rowGroup.totalByteSize(), rowGroup.numRows()));
      FileMetaDataWriter.write(
          footer,
          new FileMetaData(
              1, metadata.schema(), metadata.numRows(), rowGroups, Map.of(), null, List.of()));
      output.write(footer.toByteArray());
      EndianUtils.writeSwappedInteger(output, footer.toByteArray().length);
      output.write("PAR1".getBytes(StandardCharsets.US_ASCII));
    }
  }

  private Path copyFile(Path file, int pageBytes, Predicate<ColumnSchema> isSelected)
      throws IOException {
    Path copy = directory.resolve("copy.parquet");
    try (ParquetFileReader reader = openReader(file);
        OutputStream output = new BufferedOutputStream(Files.newOutputStream(copy))) {
      new ParquetPageSplitter(describeFile(file), context, Long.MAX_VALUE, pageBytes, output)
          .copyFile(reader, isSelected);
    }
    return copy;
  }

  private ParquetProjection createProjection(Path file, ParquetFileReader reader)
      throws IOException {
    return new ParquetProjection(describeFile(file), reader.getFileSchema().getRootNode());
  }

  private List<String> readValues(Path file) throws IOException {
    List<String> rows = new ArrayList<>();
    try (ParquetFileReader reader = openReader(file);
        ParquetBatchReader batches =
            new ParquetBatchReader(
                reader.buildColumnReaders(ColumnProjection.all()).build(),
                createProjection(file, reader).getColumns(),
                createProjection(file, reader),
                new ParquetValues(FileCalendar.fromMetadata(key -> null), ZeroPadding.KEEP))) {
      for (var batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          Field values = new Field();
          values.startArray();
          for (ParquetColumn column : batch.columns()) {
            column.copyValue(row, values.getChild());
            values.appendChildAsElement();
          }
          values.endArray();
          rows.add(values.formatAsMapKey());
        }
      }
      assertThat(rows).hasSize((int) reader.getFileMetaData().numRows());
    }
    return rows;
  }

  private ParquetFileReader openReader(Path file) throws IOException {
    return ParquetFileReader.open(new ParquetInput(describeFile(file)), context);
  }

  private static LocalFile describeFile(Path file) throws IOException {
    return new LocalFile(file, Files.size(file), Files.getLastModifiedTime(file), null);
  }
}

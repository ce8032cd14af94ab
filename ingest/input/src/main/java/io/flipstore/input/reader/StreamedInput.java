package io.flipstore.input.reader;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.RecordSink;
import io.flipstore.input.SplitReader;
import io.flipstore.input.csv.CsvSyntax;
import io.flipstore.input.csv.CsvTokenizer;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.file.StreamedFile;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.text.BufferPool;
import io.flipstore.input.text.TextSplit;
import io.flipstore.input.text.TextSplitter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV or JSON Lines files as {@link FileSource} does, but in groups that other machines read.
 * The Spark jar includes it, and has no Parquet or Avro reader.
 */
public final class StreamedInput {
  private static final long MAX_GROUP_BYTES = 128L << 20;

  /** The cost of opening a file, which limits a group of small files. */
  private static final long OPEN_COST_BYTES = 1L << 20;

  private final List<InputFile> files;
  private final InputSettings settings;
  private final PartitionColumns partitionColumns;
  private final ColumnSelection selection;

  /**
   * Selects the columns from the first file.
   *
   * @param relativePaths each file in input order, with its path relative to its input
   * @param directoryNullTexts replaces {@link CsvSettings#nullTexts} for directory names
   */
  public StreamedInput(
      Map<StreamedFile, String> relativePaths,
      InputSettings settings,
      @Nullable List<String> directoryNullTexts,
      LiveManifestLookup liveManifest)
      throws IOException {
    this.settings = settings;
    files = List.copyOf(relativePaths.keySet());
    partitionColumns = new PartitionColumns(relativePaths, settings, directoryNullTexts);
    selection =
        FileSource.selectColumns(
            files, settings, FileDecoder.SPLIT_BYTES, partitionColumns, liveManifest);
    partitionColumns.resolveTypes(selection, liveManifest);
  }

  /** Returns the fields of the first row of CSV files, or none if no file has a row. */
  public static List<String> readFirstRow(Iterable<StreamedFile> files, InputSettings settings)
      throws IOException {
    CsvSyntax syntax = new CsvSyntax(settings.csv(), ',');
    BufferPool buffers = new BufferPool(FileDecoder.SPLIT_BYTES);
    for (StreamedFile file : files) {
      try (FileContent content = new FileContent(file)) {
        TextSplitter splitter = new TextSplitter(content, settings, syntax, buffers);
        for (TextSplit split = splitter.readSplit(); split != null; split = splitter.readSplit()) {
          CsvTokenizer tokenizer = new CsvTokenizer(syntax, split);
          if (tokenizer.readRecordOrDelimiters()) {
            return tokenizer.getFieldStrings();
          }
        }
      } catch (IOException | RuntimeException e) {
        throw ReadFailures.describeFailure(file, e);
      }
    }
    return List.of();
  }

  public ColumnSelection getSelection() {
    return selection;
  }

  /** Returns the total size of the files. */
  public long getSizeBytes() {
    return files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  /** Assigns each file to one group. */
  public List<Group> createGroups() {
    List<Group> groups = new ArrayList<>();
    int start = 0;
    long groupBytes = 0;
    for (int index = 0; index < files.size(); index++) {
      groupBytes += files.get(index).sizeBytes() + OPEN_COST_BYTES;
      if (index + 1 == files.size()
          || groupBytes + files.get(index + 1).sizeBytes() > MAX_GROUP_BYTES) {
        groups.add(new Group(this, List.copyOf(files.subList(start, index + 1))));
        start = index + 1;
        groupBytes = 0;
      }
    }
    return groups;
  }

  /** Combines the results of all groups, and fails as {@link SplitReader#checkComplete} does. */
  public InputStatistics checkResults(List<GroupResult> results) throws InputException {
    MalformedRows malformedRows = new MalformedRows();
    StatisticsCollector statistics = new StatisticsCollector(selection);
    for (GroupResult result : results) {
      malformedRows.addRows(result.malformedRows);
      statistics.addFiles(result.statistics);
    }
    malformedRows.checkEmpty();
    statistics.checkColumnsPresent();
    return statistics.getStatistics();
  }

  /** The malformed rows and the statistics of one group. */
  public static final class GroupResult implements Serializable {
    private static final long serialVersionUID = 1L;

    private final MalformedRows malformedRows;
    private final StatisticsCollector statistics;

    private GroupResult(FileSplitReader reader) {
      malformedRows = reader.getMalformedRows();
      statistics = reader.getCollector();
    }
  }

  /** One pass over a group. It skips malformed rows, which its result reports. */
  public static final class GroupReader implements Closeable {
    private final FileSplitReader reader;

    private GroupReader(FileSplitReader reader) {
      this.reader = reader;
    }

    /** See {@link SplitReader#readNextSplit}. */
    public boolean readNextSplit(RecordSink sink) throws IOException {
      return reader.readNextSplit(sink);
    }

    public GroupResult getResult() {
      return new GroupResult(reader);
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }

  /** Files that one thread reads, and all that it needs to know about the input. */
  public static final class Group implements Serializable {
    private static final long serialVersionUID = 1L;

    private final List<InputFile> files;
    private final PartitionColumns partitionColumns;
    private final ColumnSelection selection;
    private final InputFormat format;
    private final String encodingName;
    private final int skippedLineCount;
    private final CsvSettings csv;
    private final @Nullable KeyDefinition requestedKey;
    private final List<String> requestedValues;

    private Group(StreamedInput input, List<InputFile> files) {
      this.files = files;
      partitionColumns = new PartitionColumns(input.partitionColumns, files);
      selection = input.selection;
      format = requireNonNull(input.settings.format(), "format is required");
      encodingName = input.settings.encoding().name();
      skippedLineCount = input.settings.skippedLineCount();
      csv = input.settings.csv();
      requestedKey = input.settings.key();
      requestedValues = input.settings.valueColumns();
    }

    public GroupReader openReader() {
      return new GroupReader(createReader());
    }

    private FileSplitReader createReader() {
      InputSettings settings =
          new InputSettings(
              requestedKey,
              requestedValues,
              format,
              Charset.forName(encodingName),
              skippedLineCount,
              csv,
              /* zeroPadding= */ null);
      return new FileSplitReader(
          new FileScheduler(files),
          new DecoderFactory(settings, FileDecoder.SPLIT_BYTES),
          selection,
          partitionColumns,
          () -> {});
    }
  }
}

package io.flipstore.input.reader;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputException;
import io.flipstore.input.RecordSink;
import io.flipstore.input.SplitReader;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.json.JsonLinesDecoder;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowEncoder;
import io.flipstore.input.text.TextDecoder;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One pass over input files. */
final class FileSplitReader implements SplitReader {
  /** Fails if the files differ from their listing. */
  @FunctionalInterface
  interface ChangeCheck {
    void checkUnchanged() throws IOException;
  }

  /** How much more is read after the first malformed row, to report others with it. */
  private static final int MAX_BYTES_AFTER_MALFORMED_ROW = 32 * 1024 * 1024;

  private final FileScheduler scheduler;
  private final DecoderFactory decoders;
  private final ColumnSelection selection;
  private final ChangeCheck changeCheck;
  private final MalformedRows malformedRows = new MalformedRows();
  private final PartitionColumns partitionColumns;
  private final StatisticsCollector statistics;
  private final AtomicLong bytesAfterMalformedRow = new AtomicLong();
  private volatile @Nullable IOException firstFailure;

  FileSplitReader(
      FileScheduler scheduler,
      DecoderFactory decoders,
      ColumnSelection selection,
      PartitionColumns partitionColumns,
      ChangeCheck changeCheck) {
    this.scheduler = scheduler;
    this.decoders = decoders;
    this.selection = selection;
    this.changeCheck = changeCheck;
    this.partitionColumns = partitionColumns;
    statistics = new StatisticsCollector(selection);
  }

  @Override
  public boolean readNextSplit(RecordSink sink) throws IOException {
    while (true) {
      checkNoFailure();
      FileScheduler.OpenFile openFile = scheduler.acquireFile();
      if (openFile == null) {
        return false;
      }
      try {
        if (readSplitAndRelease(openFile, sink)) {
          return true;
        }
      } catch (IOException | RuntimeException | StackOverflowError e) {
        throw recordFailure(ReadFailures.describeFailure(openFile.file, e));
      }
    }
  }

  private boolean readSplitAndRelease(FileScheduler.OpenFile openFile, RecordSink sink)
      throws IOException {
    boolean hasReadSplit = false;
    boolean isFileFinished;
    try {
      hasReadSplit = readSplit(openFile, sink);
    } finally {
      isFileFinished = scheduler.releaseFile(openFile, !hasReadSplit);
    }
    FileColumns columns = openFile.columns;
    if (isFileFinished && columns != null) {
      if (openFile.decoder instanceof JsonLinesDecoder) {
        columns.getStatistics().checkRowOriented(openFile.file.name(), 1);
      }
      requireNonNull(openFile.decoder).checkFile(malformedRows);
      statistics.addFile(openFile.file.name(), columns);
    }
    return hasReadSplit;
  }

  private boolean readSplit(FileScheduler.OpenFile openFile, RecordSink sink) throws IOException {
    FileColumns columns = openFile.prepareDecoder(decoders, selection, partitionColumns);
    if (columns == null) {
      return false;
    }
    FileDecoder decoder = requireNonNull(openFile.decoder);
    String fileName = openFile.file.name();
    sink.startSplit(fileName);
    String locationPrefix = fileName + (decoder instanceof TextDecoder ? ":" : ": row ");
    RowEncoder encoder = columns.createEncoder();
    if (!decoder.readNextSplit(new RowOutput(encoder, sink, malformedRows, locationPrefix))) {
      return false;
    }
    columns.addSplitStatistics(encoder.getStatistics());
    if (!malformedRows.isEmpty()
        && bytesAfterMalformedRow.addAndGet(decoders.getSplitBytes())
            > MAX_BYTES_AFTER_MALFORMED_ROW) {
      malformedRows.markCountPartial();
      malformedRows.checkEmpty();
    }
    return true;
  }

  /** A file that is being rewritten also looks damaged, so a change is reported in preference. */
  private synchronized IOException recordFailure(IOException failure) {
    IOException reported = firstFailure;
    if (reported == null) {
      reported = failure;
      try {
        changeCheck.checkUnchanged();
      } catch (InputException change) {
        reported = change;
      } catch (IOException listingFailure) {
        reported.addSuppressed(listingFailure);
      }
      firstFailure = reported;
    }
    return reported;
  }

  private void checkNoFailure() throws IOException {
    IOException failure = firstFailure;
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public double getProgress() {
    return scheduler.getProgress();
  }

  @Override
  public void checkComplete() throws IOException {
    checkNoFailure();
    changeCheck.checkUnchanged();
    malformedRows.checkEmpty();
    statistics.checkColumnsPresent();
  }

  MalformedRows getMalformedRows() {
    return malformedRows;
  }

  StatisticsCollector getCollector() {
    return statistics;
  }

  @Override
  public InputStatistics getStatistics() {
    return statistics.getStatistics();
  }

  @Override
  public void close() throws IOException {
    try (decoders) {
      scheduler.close();
    }
  }
}

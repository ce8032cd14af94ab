package io.flipstore.input;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One pass over input files. */
final class FileSplitReader implements SplitReader {
  /** Fails if the files differ from their listing. */
  @FunctionalInterface
  interface ChangeCheck {
    void checkUnchanged() throws IOException;
  }

  private final FileScheduler scheduler;
  private final DecoderFactory decoders;
  private final ColumnSelection selection;
  private final ChangeCheck changeCheck;
  private final MalformedRows malformedRows = new MalformedRows();
  private final Set<String> unseenColumns = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String lastFileName;
  private volatile @Nullable IOException firstFailure;

  FileSplitReader(
      FileScheduler scheduler,
      DecoderFactory decoders,
      ColumnSelection selection,
      ChangeCheck changeCheck) {
    this.scheduler = scheduler;
    this.decoders = decoders;
    this.selection = selection;
    this.changeCheck = changeCheck;
    unseenColumns.addAll(selection.valueColumns());
  }

  @Override
  public boolean readNextSplit(RecordSink sink) throws IOException {
    while (true) {
      checkNoFailure();
      FileScheduler.Assignment assignment = scheduler.acquireFile();
      if (assignment == null) {
        return false;
      }
      boolean hasReadSplit = false;
      try {
        hasReadSplit = readSplit(assignment, sink);
      } catch (IOException | RuntimeException e) {
        throw recordFailure(DecoderFactory.describeFailure(assignment.file, e));
      } finally {
        scheduler.releaseFile(assignment, !hasReadSplit);
      }
      if (hasReadSplit) {
        return true;
      }
    }
  }

  private boolean readSplit(FileScheduler.Assignment assignment, RecordSink sink)
      throws IOException {
    ColumnMapping mapping = assignment.prepareDecoder(decoders, selection);
    if (mapping == null) {
      return false;
    }
    FileDecoder decoder = requireNonNull(assignment.decoder);
    String fileName = assignment.file.name();
    sink.startSplit(fileName);
    String locationPrefix = fileName + (decoder instanceof TextDecoder ? ":" : ": row ");
    RowOutput output =
        new RowOutput(
            new RowEncoder(mapping), sink, malformedRows, locationPrefix, new HashSet<>());
    if (!decoder.readNextSplit(output)) {
      return false;
    }
    unseenColumns.retainAll(output.absentColumns());
    lastFileName = fileName;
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
    if (lastFileName != null && !unseenColumns.isEmpty()) {
      throw new InputException(
          lastFileName
              + ": column "
              + Header.quoteName(Collections.min(unseenColumns))
              + " is missing from every row of the input");
    }
  }

  @Override
  public void close() throws IOException {
    try (decoders) {
      scheduler.close();
    }
  }
}

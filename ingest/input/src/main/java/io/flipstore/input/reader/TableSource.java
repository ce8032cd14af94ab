package io.flipstore.input.reader;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputFormat;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.input.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The records of a table snapshot. Its files never change, so they are not listed again. */
public final class TableSource implements RecordSource {
  private final TableSnapshot snapshot;
  private final InputSettings settings;
  private final ColumnSelection selection;
  private final Runnable closeAction;

  /** {@code closeAction} releases what the files of {@code snapshot} use. */
  public TableSource(
      TableSnapshot snapshot,
      InputSettings settings,
      LiveManifestLookup liveManifest,
      Runnable closeAction)
      throws IOException {
    this.snapshot = snapshot;
    this.settings =
        new InputSettings(
            settings.key(),
            settings.valueColumns(),
            InputFormat.PARQUET,
            settings.encoding(),
            settings.skippedLineCount(),
            settings.csv(),
            settings.zeroPadding());
    this.closeAction = closeAction;
    Header header =
        new Header(snapshot.identity().location(), snapshot.schema().getColumnNames(), "");
    selection =
        ColumnSelection.selectColumns(
            header, settings.key(), settings.valueColumns(), liveManifest);
    // Fails if the table lacks a requested column.
    selection.mapColumns(header);
  }

  @Override
  public String getKeyColumn() {
    return selection.key().definition().formatKeyColumn();
  }

  @Override
  public List<String> getValueColumns() {
    return selection.valueColumns();
  }

  @Override
  public SplitReader openReader() {
    return createReader(new DecoderFactory(settings, FileDecoder.SPLIT_BYTES));
  }

  @Override
  public SplitReader openReader(Path temporaryDirectory) {
    return createReader(new DecoderFactory(settings, FileDecoder.SPLIT_BYTES, temporaryDirectory));
  }

  @Override
  public void close() {
    closeAction.run();
  }

  private SplitReader createReader(DecoderFactory decoders) {
    SplitReader files =
        new FileSplitReader(
            new FileScheduler(List.copyOf(snapshot.files())),
            decoders,
            selection,
            new PartitionColumns(Map.of(), settings, null),
            () -> {});
    return new SplitReader() {
      @Override
      public boolean readNextSplit(RecordSink sink) throws IOException {
        return files.readNextSplit(sink);
      }

      @Override
      public double getProgress() {
        return files.getProgress();
      }

      @Override
      public void checkComplete() throws IOException {
        files.checkComplete();
      }

      @Override
      public InputStatistics getStatistics() {
        return files.getStatistics().withSnapshot(snapshot.identity());
      }

      @Override
      public void close() throws IOException {
        files.close();
      }
    };
  }
}

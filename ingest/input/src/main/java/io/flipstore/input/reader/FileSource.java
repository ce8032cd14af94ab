package io.flipstore.input.reader;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.ListedFile;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The records of files, directories and s3:// prefixes. */
public final class FileSource implements RecordSource {
  private final InputLister lister;
  private final InputSettings settings;
  private final int splitBytes;
  private final List<InputFile> files;
  private final PartitionColumns partitionColumns;
  private final ColumnSelection selection;

  public FileSource(
      InputLister lister, InputSettings settings, LiveManifestLookup liveManifest, int splitBytes)
      throws IOException {
    this.lister = lister;
    this.settings = settings;
    this.splitBytes = splitBytes;
    Map<InputFile, String> relativePaths = lister.listFiles();
    files = List.copyOf(relativePaths.keySet());
    partitionColumns = new PartitionColumns(relativePaths, settings, settings.csv().nullTexts());
    selection = selectColumns(files, settings, splitBytes, partitionColumns, liveManifest);
    partitionColumns.resolveTypes(selection, liveManifest);
  }

  /** Opens the input of a table that has no live version. */
  public static FileSource open(
      List<String> inputs, InputSettings settings, BlobStoreSettings storeSettings)
      throws IOException {
    return open(inputs, settings, storeSettings, LiveManifestLookup.NONE);
  }

  /**
   * Lists {@code inputs} and selects the columns from the first file.
   *
   * @param storeSettings the servers and credentials for s3:// inputs
   */
  public static FileSource open(
      List<String> inputs,
      InputSettings settings,
      BlobStoreSettings storeSettings,
      LiveManifestLookup liveManifest)
      throws IOException {
    InputLister lister =
        new InputLister(inputs, bucket -> BlobStore.open(storeSettings.withBucketRoot(bucket)));
    try {
      return new FileSource(lister, settings, liveManifest, FileDecoder.SPLIT_BYTES);
    } catch (IOException | RuntimeException e) {
      lister.close();
      throw e;
    }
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
  public List<ListedFile> describeFiles() throws IOException {
    List<ListedFile> listedFiles = new ArrayList<>();
    for (InputFile file : files) {
      file.describeFile().ifPresent(listedFiles::add);
    }
    return listedFiles;
  }

  @Override
  public SplitReader openReader() {
    return createReader(new DecoderFactory(settings, splitBytes));
  }

  @Override
  public SplitReader openReader(Path temporaryDirectory) {
    return createReader(new DecoderFactory(settings, splitBytes, temporaryDirectory));
  }

  private SplitReader createReader(DecoderFactory decoders) {
    return new FileSplitReader(
        new FileScheduler(files),
        decoders,
        selection,
        partitionColumns,
        () -> lister.checkUnchanged(files));
  }

  @Override
  public void close() {
    lister.close();
  }

  /** Selects by the first header, and reads further headers until each value column is found. */
  static ColumnSelection selectColumns(
      List<InputFile> files,
      InputSettings settings,
      int splitBytes,
      PartitionColumns partitionColumns,
      LiveManifestLookup liveManifest)
      throws IOException {
    ColumnSelection selected = null;
    Header allColumns = null;
    try (DecoderFactory decoders = new DecoderFactory(settings, splitBytes)) {
      for (InputFile file : files) {
        Header header;
        boolean isHeaderComplete;
        try (FileDecoder decoder = decoders.openDecoder(file)) {

          if (decoder.getHeader().getColumnNames().isEmpty()) {
            continue;
          }
          header = partitionColumns.extendHeader(file, decoder.getHeader());
          isHeaderComplete = decoder.isHeaderComplete();
        } catch (IOException | RuntimeException | StackOverflowError e) {
          throw ReadFailures.describeFailure(file, e);
        }
        if (selected == null) {
          selected =
              ColumnSelection.selectColumns(
                  header, settings.key(), settings.valueColumns(), liveManifest);
        }
        allColumns = allColumns == null ? header : allColumns.withColumns(header.getColumnNames());
        if (!isHeaderComplete || selected.valueColumns().stream().allMatch(allColumns::hasColumn)) {
          return selected;
        }
      }
    }
    if (selected != null && allColumns != null) {
      // Fails, and names the column that no file has.
      selected.mapColumns(allColumns);
    }
    throw new InputException(
        files.get(0).name()
            + ": the file is empty"
            + (files.size() > 1 ? ", as are all other input files" : ""));
  }
}

package io.flipstore.input;

import io.flipstore.blobstore.BlobStore;
import io.flipstore.blobstore.BlobStoreSettings;
import io.flipstore.input.row.ColumnSelection;
import java.io.IOException;
import java.util.List;

/** The records of files, directories and s3:// prefixes. */
public final class FileSource implements RecordSource {
  // Small enough to stay in a core's L2 cache between the passes over a split.
  private static final int SPLIT_BYTES = 480 * 1024;

  private final InputLister lister;
  private final InputSettings settings;
  private final int splitBytes;
  private final List<InputFile> files;
  private final ColumnSelection selection;
  private int maxOpenFileCount = Integer.MAX_VALUE;

  FileSource(InputLister lister, InputSettings settings, int splitBytes) throws IOException {
    this.lister = lister;
    this.settings = settings;
    this.splitBytes = splitBytes;
    files = lister.listFiles();
    selection = selectColumnsOfFirstFile();
  }

  /**
   * Lists {@code inputs} and selects the columns from the first file.
   *
   * @param storeSettings the servers and credentials for s3:// inputs
   */
  public static FileSource open(
      List<String> inputs, InputSettings settings, BlobStoreSettings storeSettings)
      throws IOException {
    InputLister lister =
        new InputLister(inputs, bucket -> BlobStore.open(storeSettings.withBucketRoot(bucket)));
    try {
      return new FileSource(lister, settings, SPLIT_BYTES);
    } catch (IOException | RuntimeException e) {
      lister.close();
      throw e;
    }
  }

  @Override
  public String getKeyColumn() {
    return selection.keyColumn();
  }

  @Override
  public List<String> getValueColumns() {
    return selection.valueColumns();
  }

  @Override
  public SplitReader openReader() {
    return new FileSplitReader(
        new FileScheduler(files, maxOpenFileCount),
        new DecoderFactory(settings, splitBytes),
        selection,
        () -> lister.checkUnchanged(files));
  }

  @Override
  public void close() {
    lister.close();
  }

  private ColumnSelection selectColumnsOfFirstFile() throws IOException {
    try (DecoderFactory decoders = new DecoderFactory(settings, splitBytes)) {
      for (InputFile file : files) {
        try (FileDecoder decoder = decoders.openDecoder(file)) {
          if (decoder instanceof ParquetDecoder parquet) {
            maxOpenFileCount = parquet.getMaxOpenFileCount();
          }
          if (!decoder.getHeader().columnNames().isEmpty()) {
            return ColumnSelection.selectColumns(
                decoder.getHeader(), settings.keyColumn(), settings.valueColumns());
          }
        } catch (IOException | RuntimeException e) {
          throw DecoderFactory.describeFailure(file, e);
        }
      }
    }
    throw new InputException(
        files.get(0).name()
            + ": the file is empty"
            + (files.size() > 1 ? ", as are all other input files" : ""));
  }
}

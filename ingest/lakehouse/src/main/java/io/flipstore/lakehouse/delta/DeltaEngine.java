package io.flipstore.lakehouse.delta;

import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.util.ColumnMapping.ColumnMappingMode;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.internal.util.VectorUtils;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import io.flipstore.input.parquet.ParquetRows;
import io.flipstore.input.table.TableFile;
import io.flipstore.lakehouse.storage.TableStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;

/**
 * Delta Kernel's default engine, except for checkpoints. Its Parquet handler needs Hadoop, so their
 * rows are read as JSON and parsed as the rows of a commit are.
 */
record DeltaEngine(TableStorage storage) implements Engine, ParquetHandler {
  private final class CheckpointBatches implements CloseableIterator<FileReadResult> {
    private final String path;
    private final StructType schema;
    private final ParquetRows rows;
    private List<String> unreadRows = List.of();

    CheckpointBatches(FileStatus file, StructType schema) {
      path = file.getPath();
      this.schema = schema;
      try {
        rows =
            storage.openRows(
                new TableFile(
                    storage.getFile(path, file.getSize()),
                    DeltaSchemas.convertSchema(schema, ColumnMappingMode.NONE)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean hasNext() {
      try {
        unreadRows = unreadRows.isEmpty() ? rows.readBatch() : unreadRows;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return !unreadRows.isEmpty();
    }

    @Override
    public FileReadResult next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      ColumnarBatch batch =
          getJsonHandler()
              .parseJson(
                  VectorUtils.buildColumnVector(unreadRows, StringType.STRING),
                  schema,
                  Optional.empty());
      unreadRows = List.of();
      return new FileReadResult(batch, path);
    }

    @Override
    public void close() throws IOException {
      rows.close();
    }
  }

  @Override
  public ExpressionHandler getExpressionHandler() {
    return new DefaultExpressionHandler();
  }

  @Override
  public JsonHandler getJsonHandler() {
    return new DefaultJsonHandler(new DeltaFileIo(storage));
  }

  @Override
  public FileSystemClient getFileSystemClient() {
    return new DefaultFileSystemClient(new DeltaFileIo(storage));
  }

  @Override
  public ParquetHandler getParquetHandler() {
    return this;
  }

  /** Ignores {@code predicate}, which the contract allows. */
  @Override
  public CloseableIterator<FileReadResult> readParquetFiles(
      CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> predicate) {
    return Utils.flatten(files.map(file -> new CheckpointBatches(file, schema)));
  }

  @Override
  public CloseableIterator<DataFileStatus> writeParquetFiles(
      String directory, CloseableIterator<FilteredColumnarBatch> batches, List<Column> columns) {
    throw DeltaFileIo.createWriteError();
  }

  @Override
  public void writeParquetFileAtomically(
      String path, CloseableIterator<FilteredColumnarBatch> batches) {
    throw DeltaFileIo.createWriteError();
  }
}

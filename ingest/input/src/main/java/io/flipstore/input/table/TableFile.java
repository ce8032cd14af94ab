package io.flipstore.input.table;

import io.flipstore.input.file.InputFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of a table snapshot, which is read with the table's schema.
 *
 * @param constantsById the partition values, by {@link TableColumn#id}
 */
public record TableFile(
    InputFile file,
    TableSchema schema,
    Map<Integer, @Nullable Object> constantsById,
    DeleteLoader deletes)
    implements InputFile {

  /** Reads the deletes of one file, when the file is opened. */
  @FunctionalInterface
  public interface DeleteLoader {
    DeleteLoader NONE = () -> rowIndex -> false;

    /** Returns a thread-safe test of whether the row at a zero-based index is deleted. */
    LongPredicate loadDeletedRows() throws IOException;
  }

  /** Creates a file without partition values and deletes. */
  public TableFile(InputFile file, TableSchema schema) {
    this(file, schema, Map.of(), DeleteLoader.NONE);
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public long sizeBytes() {
    return file.sizeBytes();
  }

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    return file.openRange(offset, length);
  }
}

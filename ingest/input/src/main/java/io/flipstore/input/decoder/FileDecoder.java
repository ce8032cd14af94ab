package io.flipstore.input.decoder;

import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.MalformedRows;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/** Reads the rows of one file. Several threads may read splits at once. */
public interface FileDecoder extends Closeable {
  /** The size of a split. It stays in a core's L2 cache between the passes over it. */
  int SPLIT_BYTES = 480 * 1024;

  /** Returns the columns. A file without any has no rows. */
  Header getHeader();

  /** Returns false if rows can have columns that the header lacks. */
  default boolean isHeaderComplete() {
    return true;
  }

  /**
   * Prepares to read the selected columns. Called once, before the first split. The header's
   * columns come first in {@code mapping}; others may follow.
   */
  void selectColumns(ColumnMapping mapping) throws IOException;

  /** Returns the type of a selected column, or empty if no row so far has that column. */
  Optional<ColumnType> findColumnType(int column);

  /** Passes the rows of the next split to {@code output}, and returns false if none was left. */
  boolean readNextSplit(RowOutput output) throws IOException;

  /** Checks the file as a whole, after its last split. The decoder may be closed. */
  default void checkFile(MalformedRows malformedRows) throws IOException {}

  /** Returns the heap that the open decoder needs, other than that of the threads' splits. */
  default long getHeapBytes() {
    return 0;
  }

  /** Returns how many bytes of the stored file the splits so far correspond to. */
  long getConsumedBytes();
}

package io.flipstore.input;

import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import java.io.Closeable;
import java.io.IOException;

/** Reads the rows of one file. Several threads may read splits at once. */
interface FileDecoder extends Closeable {
  /** Returns the columns. A file without any has no rows. */
  Header getHeader();

  /** Prepares to read the selected columns. Called once, before the first split. */
  ColumnMapping selectColumns(ColumnSelection selection) throws IOException;

  /** Passes the rows of the next split to {@code output}, and returns false if none was left. */
  boolean readNextSplit(RowOutput output) throws IOException;

  /** Returns how many bytes of the stored file the splits so far correspond to. */
  long getConsumedBytes();
}

package io.flipstore.input;

import io.flipstore.format.InputStatistics;
import java.io.Closeable;
import java.io.IOException;

/**
 * One pass over a {@link RecordSource}, divided into splits. Thread-safe: any number of threads,
 * each with its own sink, call {@link #readNextSplit} until it returns false. Then one thread calls
 * {@link #checkComplete}.
 */
public interface SplitReader extends Closeable {
  /**
   * Passes the records of the next unread split to {@code sink} on the calling thread.
   *
   * @return false if no split was left
   */
  boolean readNextSplit(RecordSink sink) throws IOException;

  /** Returns the fraction of the input that has been read, from 0 to 1. */
  double getProgress();

  /**
   * Checks that the sinks received the whole input.
   *
   * @throws InputException if rows were malformed, or if the input changed while it was read
   */
  default void checkComplete() throws IOException {}

  /** Returns the statistics of the columns after the pass. */
  default InputStatistics getStatistics() {
    return InputStatistics.NONE;
  }

  @Override
  default void close() throws IOException {}
}

package io.flipstore.input.decoder;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.RecordSink;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;

/** Sends the rows of one split to a sink, or to the report of malformed rows. */
public record RowOutput(
    RowEncoder encoder, RecordSink sink, MalformedRows malformedRows, String locationPrefix) {

  /** Carries a failure of the sink, so that it is not reported as a problem of the input file. */
  static final class SinkException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SinkException(Exception cause) {
      super(cause);
    }

    IOException unwrapCause() {
      if (getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      return (IOException) requireNonNull(getCause());
    }
  }

  /** Emits the row that the encoder's fields hold. */
  public void emitRow(long line) throws InputException {
    String problem;
    try {
      problem = encoder.emitRow(sink, line);
    } catch (IOException | RuntimeException e) {
      throw new SinkException(e);
    }
    if (problem != null) {
      rejectRow(line, problem);
    }
  }

  /** Reports a malformed row, and fails if there are too many to continue. */
  public void rejectRow(long line, String problem) throws InputException {
    malformedRows.addRow(locationPrefix, line, problem);
    if (malformedRows.isOverLimit()) {
      malformedRows.markCountPartial();
      malformedRows.checkEmpty();
    }
  }
}

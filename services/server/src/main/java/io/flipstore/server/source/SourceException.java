package io.flipstore.server.source;

import io.flipstore.runtime.Errors;
import java.io.IOException;

/** A failure of a download's source, as opposed to one of the local disk. */
public final class SourceException extends IOException {
  private static final long serialVersionUID = 1L;

  public SourceException(String message) {
    super(message);
  }

  public SourceException(Exception cause) {
    super(Errors.describe(cause), cause);
  }

  SourceException(String message, Exception cause) {
    super(message, cause);
  }
}

package io.flipstore.server;

import io.flipstore.service.Errors;
import java.io.IOException;

/** A failure of a download's source, as opposed to one of the local disk. */
final class SourceException extends IOException {
  private static final long serialVersionUID = 1L;

  SourceException(String message) {
    super(message);
  }

  SourceException(Exception cause) {
    super(Errors.describe(cause), cause);
  }
}

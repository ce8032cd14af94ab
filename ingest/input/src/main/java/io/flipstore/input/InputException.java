package io.flipstore.input;

import io.flipstore.protocol.PrintableText;
import java.io.IOException;

/** The input is invalid. The message is complete, printable and meant for the user. */
public final class InputException extends IOException {
  private static final long serialVersionUID = 1L;

  public InputException(String message) {
    super(PrintableText.escapeLines(message));
  }

  public InputException(String message, Throwable cause) {
    super(PrintableText.escapeLines(message), cause);
  }
}

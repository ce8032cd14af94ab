package io.flipstore.input;

import java.io.IOException;

/** The input is invalid. The message is complete and meant for the user. */
public final class InputException extends IOException {
  private static final long serialVersionUID = 1L;

  public InputException(String message) {
    super(message);
  }

  public InputException(String message, Throwable cause) {
    super(message, cause);
  }
}

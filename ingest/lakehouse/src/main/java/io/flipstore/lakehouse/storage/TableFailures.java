package io.flipstore.lakehouse.storage;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.util.Objects;

/** Turns the wrapped exceptions of the table libraries into one message. */
public final class TableFailures {
  private TableFailures() {}

  /** Returns the {@link InputException} among the causes, or else one with {@code context}. */
  public static InputException describeFailure(String context, Throwable failure) {
    Throwable cause = failure;
    while (!(cause instanceof IOException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause instanceof InputException described
        ? described
        : new InputException(
            context + ": " + Objects.requireNonNullElse(cause.getMessage(), cause.toString()),
            failure);
  }
}

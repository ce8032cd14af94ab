package io.flipstore.client;

/** A call asked for fields of a value that is not a JSON object. A retry fails again. */
public final class ValueTypeException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public ValueTypeException(String message) {
    super(message);
  }
}

package io.flipstore.client;

/** Base class of client failures. Messages never contain keys, values or tokens. */
public abstract class FlipstoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FlipstoreException(String message) {
    super(message);
  }
}

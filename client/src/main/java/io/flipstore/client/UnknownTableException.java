package io.flipstore.client;

/** The table does not exist, or no zone has activated its first version. */
public final class UnknownTableException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public UnknownTableException(String message) {
    super(message);
  }
}

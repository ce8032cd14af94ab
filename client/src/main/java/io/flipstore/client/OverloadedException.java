package io.flipstore.client;

/** The client has too many pending lookups, or every replica reported overload. */
public final class OverloadedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public OverloadedException(String message) {
    super(message);
  }
}

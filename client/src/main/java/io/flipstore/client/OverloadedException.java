package io.flipstore.client;

/** The client has too many pending lookups, or no replica had capacity for the call. */
public final class OverloadedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public OverloadedException(String message) {
    super(message);
  }
}

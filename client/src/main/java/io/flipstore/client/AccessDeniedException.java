package io.flipstore.client;

/** The token is missing or invalid, or lacks the read right on the table. */
public final class AccessDeniedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public AccessDeniedException(String message) {
    super(message);
  }
}

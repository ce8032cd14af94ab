package io.flipstore.client;

/** The calling thread was interrupted while it waited. Its interrupt status stays set. */
public final class LookupInterruptedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public LookupInterruptedException(String message) {
    super(message);
  }
}

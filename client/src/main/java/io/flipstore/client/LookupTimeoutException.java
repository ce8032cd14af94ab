package io.flipstore.client;

/** No replica answered within the lookup timeout. */
public final class LookupTimeoutException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public LookupTimeoutException(String message) {
    super(message);
  }
}

package io.flipstore.client;

/** No replica can answer the lookup, or no bootstrap server is reachable. */
public final class UnavailableException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }
}

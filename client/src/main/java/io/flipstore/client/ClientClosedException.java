package io.flipstore.client;

/** The client was closed before the lookup completed. */
public final class ClientClosedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public ClientClosedException(String message) {
    super(message);
  }
}

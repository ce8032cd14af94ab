package io.flipstore.client;

/** No activated version satisfies {@code minVersion} or the client's version floor. */
public final class VersionUnavailableException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public VersionUnavailableException(String message) {
    super(message);
  }
}

package io.flipstore.client;

/**
 * The token is over its {@code max_keys_per_second}. The client does not retry the call. Servers
 * admit more keys at the start of the next second.
 */
public final class RateLimitedException extends FlipstoreException {
  private static final long serialVersionUID = 1;

  public RateLimitedException(String message) {
    super(message);
  }
}

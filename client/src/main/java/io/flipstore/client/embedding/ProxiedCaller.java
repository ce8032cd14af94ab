package io.flipstore.client.embedding;

/**
 * The token on whose behalf a proxy makes a call. Servers apply its priority and rate.
 *
 * @param id the first 8 bytes of the token's SHA-256. It is a secret
 */
public record ProxiedCaller(long id, boolean isBatch, boolean isRateLimited) {
  /** The client's own token. */
  public static final ProxiedCaller NONE = new ProxiedCaller(0, false, false);

  /** Returns whether servers may delay or refuse its lookups, which no other caller may share. */
  public boolean hasLimits() {
    return isBatch || isRateLimited;
  }

  @Override
  public String toString() {
    return "ProxiedCaller[id=<redacted>]";
  }
}

package io.flipstore.reconciler.state;

/**
 * What a server's process reported last that it can do. It is stored so that a new leader knows it
 * before the server reports, and while the server is down.
 */
public record ServerCapabilities(boolean acceptsDatagrams, int maxFeatureLevel) {
  /** The capabilities of release 0.4.0. */
  public static final ServerCapabilities NONE = new ServerCapabilities(false, 0);
}

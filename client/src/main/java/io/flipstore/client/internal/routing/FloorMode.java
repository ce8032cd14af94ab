package io.flipstore.client.internal.routing;

/** Which earlier answers a client's version floors must cover. */
public enum FloorMode {
  /** None: the callers carry version tokens. */
  NONE,
  /** Those of this client instance. */
  INSTANCE,
  /** Also those of earlier processes, whose stored floors may be old or lost. */
  ACROSS_RESTARTS
}

package io.flipstore.protocol.routing;

/** The coordinator's view of a server. Ordinals are part of the wire format. */
public enum ServerState {
  /** In rotation. */
  SERVING,
  /** Still answers, but clients use it only when no other replica does. */
  DRAINING,
  /** Its heartbeats have stopped. A client that still reaches it may use it as a last resort. */
  UNAVAILABLE
}

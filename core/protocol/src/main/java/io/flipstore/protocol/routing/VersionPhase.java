package io.flipstore.protocol.routing;

/** What servers and clients may do with a version. Ordinals are part of the wire format. */
public enum VersionPhase {
  /** Published and being downloaded. No zone has activated it. */
  DOWNLOADING,
  /** Some zone has activated it, so a version token may name it. */
  ACTIVATED,
  /** Retired. Servers keep the files that they have for a rollback, and refuse lookups. */
  RETAINED
}

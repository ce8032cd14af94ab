package io.flipstore.adminapi.status;

/** The position of a version in its life cycle. */
public enum VersionState {
  /** The number is taken, and the publish record is not yet confirmed. */
  RESERVED,
  /** Published, and not yet activated by any zone. */
  STAGING,
  /** Activated by some zone, and not yet retired. */
  ACTIVE,
  /** Retired. Servers keep its files for a rollback. */
  RETAINED,
  /** No longer in the routing. */
  REMOVED
}

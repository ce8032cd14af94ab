package io.flipstore.adminapi.status;

/** What created a version. */
public enum VersionKind {
  PUBLISH,
  /** An operator published an earlier build again. */
  ROLLBACK,
  /** The coordinator published the previous build again because a swap failed. */
  AUTOMATIC_ROLLBACK,
  /** The newest known build was published again after the coordinators' state was lost. */
  RESTORE,
  /** The live builds were published again under one number, because tables joined a dataset. */
  JOIN,
  /**
   * The live builds were published again with newer suppression lists. Release 0.4.0 cannot read
   * this constant, so a {@link VersionStatus} has {@link #PUBLISH} in its place.
   */
  SUPPRESSION
}

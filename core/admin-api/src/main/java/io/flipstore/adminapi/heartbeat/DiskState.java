package io.flipstore.adminapi.heartbeat;

/** The health of one disk. Lookups, transfers, admission, purge and status all follow it. */
public enum DiskState {
  HEALTHY,
  /** Writes fail or hang. Its files are served, and it takes no new ones. */
  READ_ONLY,
  /** It responds, and the server is opening its files. */
  LOADING,
  /** Reads fail or hang, or the recorded disk is not at its path. */
  UNAVAILABLE;

  /** Returns whether the server knows and serves the disk's files. */
  public boolean isInService() {
    return this == HEALTHY || this == READ_ONLY;
  }
}

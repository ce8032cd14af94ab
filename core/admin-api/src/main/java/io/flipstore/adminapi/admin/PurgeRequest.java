package io.flipstore.adminapi.admin;

/**
 * The options of a purge.
 *
 * @param isForced whether to purge a table although its last publish failed
 * @param checksDataset whether a failed publish of any table in its dataset refuses the purge too
 */
public record PurgeRequest(boolean isForced, boolean checksDataset) {
  public PurgeRequest(boolean isForced) {
    this(isForced, false);
  }
}

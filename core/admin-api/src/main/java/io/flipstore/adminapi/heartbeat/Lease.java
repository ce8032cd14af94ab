package io.flipstore.adminapi.heartbeat;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Permission to answer from one version. Versions that are not yet activated have leases too, so
 * that a server answers from one as soon as a client names it.
 *
 * @param durationMillis the validity, counted from when the server sent the heartbeat
 * @param deadlineRemainingMillis while the version's swap is pending, the time left for the server
 *     to download its share
 * @param isIncomplete whether some partition of the dataset's version has yet to be verified by any
 *     server, so that no client may be sent to it
 * @param slackMillis the part of {@code deadlineRemainingMillis} that the download should leave
 *     unused; null if that is null
 * @param canaryShare null unless an older version is still activated, and up to release 0.4.0
 */
@JsonInclude(NON_NULL)
public record Lease(
    String table,
    long version,
    long durationMillis,
    @Nullable Long deadlineRemainingMillis,
    @JsonInclude(NON_DEFAULT) boolean isIncomplete,
    @Nullable Long slackMillis,
    @Nullable CanaryShare canaryShare) {
  /** Creates a lease on a complete version. */
  public Lease(
      String table, long version, long durationMillis, @Nullable Long deadlineRemainingMillis) {
    this(table, version, durationMillis, deadlineRemainingMillis, false, null, null);
  }
}

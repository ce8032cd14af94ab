package io.flipstore.reconciler.state;

import io.flipstore.adminapi.status.VersionKind;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one table's version that never change.
 *
 * @param dataTimeMillis the publisher's timestamp of the data, in epoch milliseconds
 * @param requestedAtMillis when the publish was first requested, in epoch milliseconds
 * @param dataset the dataset that issued the number; null for a lone table
 * @param isCarried whether the publish did not name this table, which therefore kept its build
 * @param stagedAtMillis when {@code stage} was requested for the build, if it was staged at the
 *     publish
 * @param earlierDataTimeMillis without {@code dataTimeMillis}, the data time of the last dated
 *     version before it
 * @param isUrgent whether the publish asked for downloads at full speed
 */
public record Publication(
    String table,
    long version,
    BuildSummary build,
    VersionKind kind,
    String idempotencyKey,
    boolean isForced,
    @Nullable Long dataTimeMillis,
    long requestedAtMillis,
    @Nullable String dataset,
    boolean isCarried,
    @Nullable Long stagedAtMillis,
    @Nullable Long earlierDataTimeMillis,
    boolean isUrgent) {
  /** Returns these facts with the columns of {@code complete}, which describes the same build. */
  public Publication withColumnsOf(BuildSummary complete) {
    return withBuild(build.withColumnsOf(complete));
  }

  public Publication withBuild(BuildSummary newBuild) {
    return createCopy(newBuild, idempotencyKey);
  }

  public Publication withIdempotencyKey(String newIdempotencyKey) {
    return createCopy(build, newIdempotencyKey);
  }

  private Publication createCopy(BuildSummary newBuild, String newIdempotencyKey) {
    return new Publication(
        table,
        version,
        newBuild,
        kind,
        newIdempotencyKey,
        isForced,
        dataTimeMillis,
        requestedAtMillis,
        dataset,
        isCarried,
        stagedAtMillis,
        earlierDataTimeMillis,
        isUrgent);
  }

  /** Returns the facts of a later version with the same build and data time. */
  public Publication copyToVersion(
      @Nullable String newDataset,
      long newVersion,
      VersionKind newKind,
      String newIdempotencyKey,
      long newRequestedAtMillis) {
    return new Publication(
        table,
        newVersion,
        build,
        newKind,
        newIdempotencyKey,
        false,
        dataTimeMillis,
        newRequestedAtMillis,
        newDataset,
        newKind == VersionKind.PUBLISH,
        null,
        earlierDataTimeMillis,
        false);
  }

  /** Returns the facts of the same request under a later number. */
  public Publication withVersion(long newVersion) {
    return new Publication(
        table,
        newVersion,
        build,
        kind,
        idempotencyKey,
        isForced,
        dataTimeMillis,
        requestedAtMillis,
        dataset,
        isCarried,
        stagedAtMillis,
        earlierDataTimeMillis,
        isUrgent);
  }
}

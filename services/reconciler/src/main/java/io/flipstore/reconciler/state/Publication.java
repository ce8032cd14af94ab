package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.protocol.routing.SuppressionListId;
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
    boolean isUrgent,
    SuppressionListId suppressionList) {

  public Publication {
    suppressionList =
        requireNonNullElse(suppressionList, SuppressionListId.NONE); // 0.4.0 omits it.
  }

  /** Creates the facts of a version without suppressed keys. */
  public Publication(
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
    this(
        table,
        version,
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
        isUrgent,
        SuppressionListId.NONE);
  }

  public Publication withSuppressionList(SuppressionListId list) {
    return createCopy(version, build, idempotencyKey, list);
  }

  /** Returns these facts with the columns of {@code complete}, which describes the same build. */
  public Publication withColumnsOf(BuildSummary complete) {
    return withBuild(build.withColumnsOf(complete));
  }

  public Publication withBuild(BuildSummary newBuild) {
    return createCopy(version, newBuild, idempotencyKey, suppressionList);
  }

  public Publication withIdempotencyKey(String newIdempotencyKey) {
    return createCopy(version, build, newIdempotencyKey, suppressionList);
  }

  private Publication createCopy(
      long newVersion, BuildSummary newBuild, String newIdempotencyKey, SuppressionListId list) {
    return new Publication(
        table,
        newVersion,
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
        isUrgent,
        list);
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
        newKind == VersionKind.PUBLISH || newKind == VersionKind.SUPPRESSION,
        null,
        earlierDataTimeMillis,
        false,
        suppressionList);
  }

  /** Returns the facts of the same request under a later number. */
  public Publication withVersion(long newVersion) {
    return createCopy(newVersion, build, idempotencyKey, suppressionList);
  }
}

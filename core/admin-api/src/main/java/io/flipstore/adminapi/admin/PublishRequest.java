package io.flipstore.adminapi.admin;

import io.flipstore.protocol.BuildId;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a finished build to become the next version of its table.
 *
 * @param isForced whether to skip the checks on record count, columns and build time
 * @param idempotencyKey requests with the same table and key make one version
 * @param dataTimeMillis the publisher's timestamp of the data, in epoch milliseconds
 * @param ifVersion the version that must be the dataset's newest, or 0 for none. Required unless
 *     the request names every live table of the dataset
 * @param isUrgent whether servers download at full speed, which adds latency to lookups
 * @param hasBuildFailed whether the request only reports a push whose build failed
 */
public record PublishRequest(
    String table,
    BuildId buildId,
    boolean isForced,
    String idempotencyKey,
    @Nullable Long dataTimeMillis,
    @Nullable Long ifVersion,
    boolean isUrgent,
    boolean hasBuildFailed) {
  public PublishRequest {
    IdempotencyKey.checkKey(table, idempotencyKey);
    Objects.requireNonNull(buildId, "build_id is required");
  }

  /** Creates a request for a finished build. */
  public PublishRequest(
      String table,
      BuildId buildId,
      boolean isForced,
      String idempotencyKey,
      @Nullable Long dataTimeMillis,
      @Nullable Long ifVersion,
      boolean isUrgent) {
    this(table, buildId, isForced, idempotencyKey, dataTimeMillis, ifVersion, isUrgent, false);
  }

  /** Creates a request without {@code ifVersion} that is not urgent. */
  public PublishRequest(
      String table,
      BuildId buildId,
      boolean isForced,
      String idempotencyKey,
      @Nullable Long dataTimeMillis) {
    this(table, buildId, isForced, idempotencyKey, dataTimeMillis, null, false);
  }

  /** Creates an unforced request with a random idempotency key and no data time. */
  public static PublishRequest create(String table, BuildId buildId) {
    return new PublishRequest(table, buildId, false, IdempotencyKey.createRandom(), null);
  }

  /**
   * Reports a failed build. A leader of release 0.4.0 ignores {@code hasBuildFailed}, and the
   * failed build's id may have a manifest, so the request has an id without a build.
   */
  public static PublishRequest createFailureReport(String table) {
    return new PublishRequest(
        table,
        BuildId.createRandom(),
        false,
        IdempotencyKey.createRandom(),
        null,
        null,
        false,
        true);
  }

  public DatasetPublishRequest toDatasetRequest() {
    return new DatasetPublishRequest(
        table,
        new TreeMap<>(Map.of(table, buildId)),
        isForced,
        idempotencyKey,
        dataTimeMillis,
        ifVersion,
        isUrgent);
  }
}

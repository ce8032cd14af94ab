package io.flipstore.adminapi.admin;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.protocol.BuildId;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks for finished builds to become the next version of their dataset. A table that {@code builds}
 * does not name keeps its build. The other components are those of {@link PublishRequest}.
 *
 * @param dataset the name of the dataset or of one of its tables
 * @param builds the build id by table name
 */
public record DatasetPublishRequest(
    String dataset,
    NavigableMap<String, BuildId> builds,
    boolean isForced,
    String idempotencyKey,
    @Nullable Long dataTimeMillis,
    @Nullable Long ifVersion,
    boolean isUrgent) {
  public DatasetPublishRequest {
    DatasetDefinition.checkNames(
        dataset, Objects.requireNonNull(builds, "builds is required").keySet());
    IdempotencyKey.checkKey(dataset, idempotencyKey);
    builds.forEach((table, buildId) ->
        Objects.requireNonNull(buildId, "builds has no build id for table " + table));
    builds = Collections.unmodifiableNavigableMap(new TreeMap<>(builds));
  }

  /** Creates a request without {@code ifVersion} that is not urgent. */
  public DatasetPublishRequest(
      String dataset,
      NavigableMap<String, BuildId> builds,
      boolean isForced,
      String idempotencyKey,
      @Nullable Long dataTimeMillis) {
    this(dataset, builds, isForced, idempotencyKey, dataTimeMillis, null, false);
  }

  public DatasetPublishRequest withIfVersion(long version) {
    return new DatasetPublishRequest(
        dataset, builds, isForced, idempotencyKey, dataTimeMillis, version, isUrgent);
  }

  /** Returns an answer that has no version number and no sizes. */
  public PublishResult createResult(PublishResult.State state, String reason) {
    return PublishResult.create(builds.firstKey(), builds.firstEntry().getValue(), state, reason);
  }
}

package io.flipstore.cli.admin;

import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.protocol.BuildId;
import java.time.Instant;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code publish} and {@code push} share. */
final class PublishOptions {
  @Option(
      names = "--force",
      description =
          "Skip the checks on record count, columns, changes and build time, never those on integrity.")
  private boolean isForced;

  @Option(
      names = "--data-time",
      paramLabel = "TIME",
      converter = DataTimeConverter.class,
      description = "ISO 8601 time or date of the data. Older data cannot replace newer data.")
  private @Nullable Instant dataTime;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description =
          "Publish only if N is the newest version (0: none). Required to leave out a live table of a dataset.")
  private @Nullable Long ifVersion;

  @Option(
      names = "--urgent",
      description = "Download at full speed, which adds latency to lookups.")
  private boolean isUrgent;

  PublishRequest createRequest(IdempotencyKey key, BuildId buildId) {
    return new PublishRequest(
        key.table(),
        buildId,
        isForced,
        key.idempotencyKey(),
        findDataTimeMillis(),
        ifVersion,
        isUrgent);
  }

  DatasetPublishRequest createDatasetRequest(
      IdempotencyKey key, NavigableMap<String, BuildId> builds) {
    return new DatasetPublishRequest(
        key.table(),
        builds,
        isForced,
        key.idempotencyKey(),
        findDataTimeMillis(),
        ifVersion,
        isUrgent);
  }

  private @Nullable Long findDataTimeMillis() {
    return dataTime == null ? null : dataTime.toEpochMilli();
  }
}

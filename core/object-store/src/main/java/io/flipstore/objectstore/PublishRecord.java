package io.flipstore.objectstore;

import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/**
 * The immutable witness that a version number of a table names a build.
 *
 * @param attributes whatever else the coordinator needs to restore the version
 */
public record PublishRecord(
    String table,
    long version,
    BuildId buildId,
    Instant publishTime,
    Map<String, String> attributes) {
  /** The JSON fields. */
  record Fields(
      String table,
      long version,
      String buildId,
      String publishTime,
      Map<String, String> attributes) {
    Fields {
      requireNonNull(table, "table is required");
      requireNonNull(buildId, "build_id is required");
      requireNonNull(publishTime, "publish_time is required");
      attributes = new TreeMap<>(Map.copyOf(requireNonNull(attributes, "attributes is required")));
    }
  }

  public PublishRecord {
    if (version < 1) {
      throw new IllegalArgumentException("version must be positive, but is " + version);
    }
    attributes = Map.copyOf(attributes);
  }

  Fields toFields() {
    return new Fields(table, version, buildId.toString(), publishTime.toString(), attributes);
  }

  static PublishRecord fromFields(Fields fields, String key) throws IOException {
    try {
      return new PublishRecord(
          Limits.checkTableName(fields.table()),
          fields.version(),
          BuildId.parse(fields.buildId()),
          Instant.parse(fields.publishTime()),
          fields.attributes());
    } catch (IllegalArgumentException | DateTimeException e) {
      throw RecordStore.createCorruptionError(key, e.getMessage());
    }
  }
}

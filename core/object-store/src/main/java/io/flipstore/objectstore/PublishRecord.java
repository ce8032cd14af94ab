package io.flipstore.objectstore;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.protocol.BuildId;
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
  public static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public PublishRecord {
    if (version < 1) {
      throw new IllegalArgumentException("version must be positive, but is " + version);
    }
    attributes = Map.copyOf(attributes);
  }

  byte[] toJson() throws IOException {
    ObjectNode root =
        MAPPER
            .createObjectNode()
            .put("format_version", FORMAT_VERSION)
            .put("table", table)
            .put("version", version)
            .put("build_id", buildId.toString())
            .put("publish_time", publishTime.toString());
    new TreeMap<>(attributes).forEach(root.putObject("attributes")::put);
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(root);
  }

  static PublishRecord parse(byte[] json, String key) throws IOException {
    int formatVersion;
    try {
      JsonNode root = MAPPER.readTree(json);
      formatVersion = root.required("format_version").intValue();
      if (formatVersion == FORMAT_VERSION) {
        Map<String, String> attributes = new TreeMap<>();
        root.required("attributes")
            .forEachEntry((name, value) -> attributes.put(name, value.asText()));
        return new PublishRecord(
            root.required("table").asText(),
            root.required("version").longValue(),
            BuildId.parse(root.required("build_id").asText()),
            Instant.parse(root.required("publish_time").asText()),
            attributes);
      }
    } catch (IOException | IllegalArgumentException | DateTimeException e) {
      throw new UnreadableRecordException(
          "Publish record " + key + " is corrupt: " + e.getMessage(), e);
    }
    throw new UnreadableRecordException(
        "Publish record "
            + key
            + " is too "
            + (formatVersion > FORMAT_VERSION ? "new" : "old")
            + ": expected format version "
            + FORMAT_VERSION
            + ", actual "
            + formatVersion);
  }
}

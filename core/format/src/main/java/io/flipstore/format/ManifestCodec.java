package io.flipstore.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Converts a {@link Manifest} to and from JSON. The document starts with a fixed-length header that
 * holds the CRC32C of all later bytes. Thread-safe.
 */
public final class ManifestCodec {
  /** The size limit. The entries of the maximum partition count take at most 15 MB. */
  public static final int MAX_BYTES = 16 << 20;

  private static final String MAGIC = "{\"format\":\"flipstore-manifest\",\"checksum\":\"";
  private static final Pattern HEADER = Pattern.compile(Pattern.quote(MAGIC) + "([0-9a-f]{8})\",");
  private static final HexFormat HEX = HexFormat.of();
  static final int HEADER_BYTES = formatHeader(0).length();

  // Keeps the totals over 65,536 partitions within a long.
  private static final long MAX_COUNT = 1L << 46;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private ManifestCodec() {}

  public static byte[] encode(Manifest manifest) {
    ObjectNode root =
        MAPPER
            .createObjectNode()
            .put("format_version", manifest.formatVersion())
            .put("table", manifest.table())
            .put("build_id", manifest.buildId().toString())
            .put("hash_seed", HEX.toHexDigits(manifest.hashSeed()))
            .put("created_at", manifest.createdAt().toString())
            .put("key_column", manifest.keyColumn());
    manifest.valueColumns().forEach(root.putArray("value_columns")::add);
    encodeCounts(manifest.statistics().keyFormCounts(), root, "key_form_counts");
    for (ColumnStatistics column : manifest.statistics().values()) {
      encodeStatistics(column, root.withArrayProperty("value_statistics").addObject());
    }
    InputSnapshot snapshot = manifest.statistics().snapshot();
    if (snapshot != null) {
      root.putObject("input_snapshot")
          .put("format", snapshot.format())
          .put("location", snapshot.location())
          .put("id", snapshot.id());
    }
    if (manifest.baseBuildId() != null) {
      root.put("base_build_id", manifest.baseBuildId().toString());
    }
    encodeContent(manifest.content(), root);
    ArrayNode partitions = root.putArray("partitions");
    manifest.partitions().forEach(partition -> encodePartition(partition, partitions.addObject()));
    byte[] bytes = (formatHeader(0) + root.toString().substring(1) + "\n").getBytes(UTF_8);
    writeHeader(bytes);
    return bytes;
  }

  /**
   * Verifies and parses a manifest.
   *
   * @param fileName names the source in error messages
   * @throws CorruptFileException if {@code bytes} is not an intact manifest
   * @throws UnsupportedFormatException if it has another format version
   */
  public static Manifest decode(byte[] bytes, String fileName) throws IOException {
    verifyHeader(bytes, fileName);
    try {
      JsonNode root = MAPPER.readTree(bytes);
      return new Manifest(
          UnsupportedFormatException.checkVersion(
              fileName, getCount(root, "format_version"), Manifest.DICTIONARY_FORMAT_VERSION),
          getText(root, "table"),
          BuildId.parse(getText(root, "build_id")),
          HexFormat.fromHexDigitsToLong(getText(root, "hash_seed")),
          Instant.parse(getText(root, "created_at")),
          getText(root, "key_column"),
          getList(root, "value_columns", column -> requireText(column, "value_columns")),
          getList(root, "partitions", ManifestCodec::decodePartition),
          new InputStatistics(
              getCounts(root, "key_form_counts"),
              root.has("value_statistics")
                  ? getList(root, "value_statistics", ManifestCodec::decodeStatistics)
                  : List.of(),
              root.has("input_snapshot") ? decodeSnapshot(root.get("input_snapshot")) : null),
          root.has("base_build_id") ? BuildId.parse(getText(root, "base_build_id")) : null,
          decodeContent(root));
    } catch (JacksonException | IllegalArgumentException | DateTimeException e) {
      throw new CorruptFileException(fileName, String.valueOf(e.getMessage()));
    }
  }

  /** Overwrites the first {@link #HEADER_BYTES} with the header that matches the later bytes. */
  static void writeHeader(byte[] bytes) {
    byte[] header = formatHeader(computeChecksum(bytes)).getBytes(UTF_8);
    System.arraycopy(header, 0, bytes, 0, HEADER_BYTES);
  }

  private static void verifyHeader(byte[] bytes, String fileName) throws CorruptFileException {
    Matcher header =
        HEADER.matcher(new String(bytes, 0, Math.min(bytes.length, HEADER_BYTES), ISO_8859_1));
    if (!header.matches()) {
      throw new CorruptFileException(fileName, "the manifest header is missing");
    }
    int expected = HexFormat.fromHexDigits(header.group(1));
    int actual = computeChecksum(bytes);
    if (actual != expected) {
      throw CorruptFileException.forChecksum(fileName, "the manifest", expected, actual);
    }
  }

  private static String formatHeader(int checksum) {
    return MAGIC + HEX.toHexDigits(checksum) + "\",";
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    return (int) checksum.getValue();
  }

  private static void encodePartition(PartitionInfo partition, ObjectNode node) {
    node.put("size_bytes", partition.sizeBytes())
        .put("record_count", partition.recordCount())
        .put("raw_bytes", partition.rawBytes())
        .put("crc32c", HEX.toHexDigits(partition.crc32c()));
    if (partition.sha256() != null) {
      node.put("sha256", partition.sha256().toString());
    }
    if (partition.contentDigest() != null) {
      node.put("content_digest", HEX.toHexDigits(partition.contentDigest()));
    }
    if (partition.patchBytes() > 0) {
      node.put("patch_bytes", partition.patchBytes());
    }
  }

  private static void encodeContent(ContentSummary content, ObjectNode root) {
    encodeRatio(content.topValueRatio(), root, "top_value_ratio");
    RowChanges changes = content.changes();
    if (changes != null) {
      ObjectNode node =
          root.putObject("changes")
              .put("against_build_id", changes.againstBuildId().toString())
              .put("added_count", changes.addedCount())
              .put("removed_count", changes.removedCount())
              .put("changed_count", changes.changedCount());
      encodeRatio(changes.baseTopValueRatio(), node, "base_top_value_ratio");
    }
  }

  private static ContentSummary decodeContent(JsonNode root) {
    JsonNode node = root.path("changes");
    return new ContentSummary(
        getRatio(root, "top_value_ratio"),
        node.isMissingNode()
            ? null
            : new RowChanges(
                BuildId.parse(getText(node, "against_build_id")),
                getCount(node, "added_count"),
                getCount(node, "removed_count"),
                getCount(node, "changed_count"),
                getRatio(node, "base_top_value_ratio")));
  }

  private static void encodeRatio(@Nullable Double ratio, ObjectNode parent, String field) {
    if (ratio != null) {
      parent.put(field, ratio);
    }
  }

  /** Returns null if {@code field} is absent. */
  private static @Nullable Double getRatio(JsonNode parent, String field) {
    JsonNode node = parent.path(field);
    if (node.isMissingNode()) {
      return null;
    }
    if (!node.isNumber() || node.doubleValue() < 0 || node.doubleValue() > 1) {
      throw new IllegalArgumentException(field + " must be a number from 0 to 1");
    }
    return node.doubleValue();
  }

  private static void encodeStatistics(ColumnStatistics column, ObjectNode node) {
    node.put("name", column.name())
        .put("type", column.type())
        .put("null_count", column.nullCount())
        .put("row_count", column.rowCount());
    encodeCounts(column.formCounts(), node, "form_counts");
  }

  private static void encodeCounts(Map<String, Long> counts, ObjectNode parent, String field) {
    new TreeMap<>(counts)
        .forEach((name, count) -> parent.withObjectProperty(field).put(name, count));
  }

  /** Returns no counts if {@code field} is absent. */
  private static Map<String, Long> getCounts(JsonNode parent, String field) {
    JsonNode node = parent.path(field);
    Map<String, Long> counts = new TreeMap<>();
    node.fieldNames().forEachRemaining(name -> counts.put(name, getCount(node, name)));
    return counts;
  }

  private static ColumnStatistics decodeStatistics(JsonNode node) {
    return new ColumnStatistics(
        getText(node, "name"),
        getText(node, "type"),
        getCount(node, "null_count"),
        getCount(node, "row_count"),
        getCounts(node, "form_counts"));
  }

  private static InputSnapshot decodeSnapshot(JsonNode node) {
    return new InputSnapshot(
        getText(node, "format"), getText(node, "location"), getText(node, "id"));
  }

  private static PartitionInfo decodePartition(JsonNode node) {
    return new PartitionInfo(
        getCount(node, "size_bytes"),
        getCount(node, "record_count"),
        getCount(node, "raw_bytes"),
        HexFormat.fromHexDigits(getText(node, "crc32c")),
        node.has("sha256") ? Sha256.parse(getText(node, "sha256")) : null,
        node.has("content_digest")
            ? HexFormat.fromHexDigitsToLong(getText(node, "content_digest"))
            : null,
        node.has("patch_bytes") ? getCount(node, "patch_bytes") : 0);
  }

  private static long getCount(JsonNode parent, String field) {
    JsonNode node = parent.path(field);
    if (!(node.isInt() || node.isLong()) || node.longValue() < 0 || node.longValue() > MAX_COUNT) {
      throw new IllegalArgumentException(field + " must be an integer from 0 to " + MAX_COUNT);
    }
    return node.longValue();
  }

  private static String getText(JsonNode parent, String field) {
    return requireText(parent.path(field), field);
  }

  private static String requireText(JsonNode node, String field) {
    if (!node.isTextual()) {
      throw new IllegalArgumentException(field + " must be a string");
    }
    return node.textValue();
  }

  private static <T> List<T> getList(JsonNode parent, String field, Function<JsonNode, T> decoder) {
    JsonNode node = parent.path(field);
    if (!node.isArray()) {
      throw new IllegalArgumentException(field + " must be an array");
    }
    List<T> elements = new ArrayList<>();
    node.forEach(element -> elements.add(decoder.apply(element)));
    return elements;
  }
}

package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores small JSON objects with a checksum, a format version and a size limit. Thread-safe.
 *
 * <pre>{"checksum":"1a2b3c4d","format_version":1,FIELDS}</pre>
 *
 * <p>The checksum is the CRC32C of the object's key and of all bytes after the first comma, so a
 * record that was copied to another key is an error too. Releases 0.1.0 and 0.2.0 ignore the field,
 * and start their own records with {@code format_version}.
 */
public final class RecordStore {
  private static final int FORMAT_VERSION = 1;
  private static final String FORMAT_VERSION_FIELD = "format_version";
  private static final int HEADER_BYTES = formatHeader("00000000").length();
  private static final Pattern HEADER =
      Pattern.compile("\\{(?:\"checksum\":\"([0-9a-f]{8})\",|\\s*\"format_version\")");

  /** {@code hasChecksum} is false for a record of release 0.1.0 or 0.2.0. */
  public record StoredRecord<T>(T value, boolean hasChecksum) {}

  private final BlobStore store;
  private final ObjectMapper mapper;
  private final int maxBytes;

  public RecordStore(BlobStore store, ObjectMapper mapper) {
    this(store, mapper, BlobStore.MAX_RECORD_BYTES);
  }

  public RecordStore(BlobStore store, ObjectMapper mapper, int maxBytes) {
    this.maxBytes = maxBytes;
    this.store = store;
    this.mapper = mapper;
  }

  public void writeRecord(String key, Object value) throws IOException {
    store.put(key, encodeRecord(key, value));
  }

  /** Returns false if the object exists. */
  public boolean createRecord(String key, Object value) throws IOException {
    return store.putIfAbsent(key, encodeRecord(key, value));
  }

  /**
   * Returns empty if the object does not exist.
   *
   * @throws UnreadableRecordException if it is corrupt, too large, too old or too new
   */
  public <T> Optional<StoredRecord<T>> readRecord(String key, Class<T> type) throws IOException {
    byte[] content = store.get(key, maxBytes).orElse(null);
    if (content == null) {
      return Optional.empty();
    }
    boolean hasChecksum = verifyChecksum(key, content);
    try {
      ObjectNode fields = mapper.readValue(content, ObjectNode.class);
      checkFormatVersion(key, fields.required(FORMAT_VERSION_FIELD).intValue());
      fields.remove(List.of("checksum", FORMAT_VERSION_FIELD));
      // Without a checksum, an unknown field is a damaged name: no later release wrote it.
      ObjectReader reader =
          hasChecksum
              ? mapper.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              : mapper.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
      return Optional.of(new StoredRecord<>(reader.<T>readValue(fields), hasChecksum));
    } catch (JacksonException e) {
      throw createCorruptionError(key, e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      throw createCorruptionError(key, e.getMessage());
    }
  }

  static UnreadableRecordException createCorruptionError(String key, @Nullable String reason) {
    return new UnreadableRecordException("Object " + key + " is corrupt: " + reason);
  }

  private byte[] encodeRecord(String key, Object value) throws IOException {
    ObjectNode fields = mapper.createObjectNode().put(FORMAT_VERSION_FIELD, FORMAT_VERSION);
    fields.setAll(mapper.<ObjectNode>valueToTree(value));
    byte[] content = (" ".repeat(HEADER_BYTES) + fields.toString().substring(1)).getBytes(UTF_8);
    byte[] header = formatHeader(computeChecksum(key, content)).getBytes(UTF_8);
    System.arraycopy(header, 0, content, 0, HEADER_BYTES);
    UnreadableRecordException.checkSize(key, content, maxBytes);
    return content;
  }

  /** Returns false if {@code content} has no checksum. */
  private static boolean verifyChecksum(String key, byte[] content) throws IOException {
    Matcher header = HEADER.matcher(new String(content, ISO_8859_1));
    if (!header.lookingAt()) {
      throw createCorruptionError(key, "it does not start with a checksum");
    }
    String expected = header.group(1);
    String actual = expected == null ? null : computeChecksum(key, content);
    if (!Objects.equals(expected, actual)) {
      throw createCorruptionError(key, "expected checksum " + expected + ", actual " + actual);
    }
    return expected != null;
  }

  private static void checkFormatVersion(String key, int version) throws IOException {
    if (version != FORMAT_VERSION) {
      throw new UnreadableRecordException(
          "Object %s is too %s: expected format version %d, actual %d"
              .formatted(key, version > FORMAT_VERSION ? "new" : "old", FORMAT_VERSION, version));
    }
  }

  private static String formatHeader(String checksum) {
    return "{\"checksum\":\"" + checksum + "\",";
  }

  private static String computeChecksum(String key, byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    checksum.update(content, HEADER_BYTES, content.length - HEADER_BYTES);
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}

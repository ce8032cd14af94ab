package io.flipstore.input.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SequenceWriter;
import io.flipstore.input.ListedFile;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Stores the list of a build's input files among that build's objects, as JSON Lines in gzip, whose
 * CRC detects damage. Readers ignore unknown members.
 *
 * <pre>
 * {"format_version":1,"created_millis":1799366460000}
 * {"path":"s3://lake/users/0.csv","size_bytes":9,"modified_millis":1799366400000,"entity_tag":"..."}
 * </pre>
 */
final class InputListStore {
  private static final int FORMAT_VERSION = 1;

  /** The compressed size of about five million files. */
  private static final int MAX_BYTES = 256 << 20;

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  record InputList(BuildId buildId, Instant createdAt, List<ListedFile> files) {}

  record Header(int formatVersion, long createdMillis) {}

  private final BlobStore store;
  private final String table;

  InputListStore(BlobStore store, String table) {
    this.store = store;
    this.table = table;
  }

  /** Like every object of a build, an existing list is never replaced. */
  void writeList(InputList list) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (SequenceWriter lines =
        MAPPER.writer().withRootValueSeparator("\n").writeValues(new GZIPOutputStream(content))) {
      lines.write(new Header(FORMAT_VERSION, list.createdAt().toEpochMilli()));
      lines.writeAll(list.files());
    }
    store
        .withLongRetries()
        .putIfAbsent(BucketLayout.getInputListKey(table, list.buildId()), content.toByteArray());
  }

  /**
   * Returns the build's files that match {@code filter}, or empty if the build has no list.
   *
   * @throws UnreadableRecordException if the list is corrupt, too large or too new
   */
  Optional<InputList> readList(BuildId buildId, Predicate<ListedFile> filter) throws IOException {
    String key = BucketLayout.getInputListKey(table, buildId);
    Optional<byte[]> content = store.get(key, MAX_BYTES);
    if (content.isEmpty()) {
      return Optional.empty();
    }
    try (JsonParser parser =
        MAPPER.createParser(new GZIPInputStream(new ByteArrayInputStream(content.get())))) {
      Header header = MAPPER.readValue(parser, Header.class);
      if (header.formatVersion() != FORMAT_VERSION) {
        throw new IOException(
            "expected format version " + FORMAT_VERSION + ", actual " + header.formatVersion());
      }
      List<ListedFile> files = new ArrayList<>();
      MappingIterator<ListedFile> lines = MAPPER.readValues(parser, ListedFile.class);
      while (lines.hasNextValue()) {
        ListedFile file = lines.nextValue();
        if (filter.test(file)) {
          files.add(file);
        }
      }
      return Optional.of(
          new InputList(buildId, Instant.ofEpochMilli(header.createdMillis()), files));
    } catch (IOException e) {
      throw new UnreadableRecordException("Cannot decode object " + key + ": " + e.getMessage(), e);
    }
  }
}

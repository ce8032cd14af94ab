package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.InputException;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.history.InputHistory;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.partitioner.SpillRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** Reads an input as a build does. */
final class SelectedRecords {
  private SelectedRecords() {}

  /** Validates {@code input}, and returns each record as KEY=VALUE. */
  static List<String> readRecords(
      SparkSession session,
      String format,
      Map<String, String> options,
      String input,
      String... keyNames)
      throws IOException {
    return readRecords(session, format, options, input, /* zeroPadding= */ null, List.of(keyNames));
  }

  static List<String> readRecords(
      SparkSession session,
      String format,
      Map<String, String> options,
      String input,
      ZeroPadding zeroPadding,
      List<String> keyNames)
      throws IOException {
    try {
      SparkInput files = new SparkInput(session, format, options, LiveManifestLookup.NONE, input);
      new InputHistory(new InMemoryBlobStore(), "table").checkFiles(files.describeFiles());
      return readRecords(
          files
              .selectRecords(KeyDefinition.fromOptions(keyNames, null), List.of(), zeroPadding)
              .records());
    } catch (InputException e) {
      throw TextOptions.translateOptions(e);
    }
  }

  static List<String> readRecords(SparkRecords records) throws IOException {
    ChunkShuffle shuffle = ChunkShuffle.shuffleRecords(records.openReaders(), 0, 1);
    shuffle.readInput(records);
    List<String> pairs = new ArrayList<>();
    for (byte[] chunk : shuffle.chunks().collectPartitions(new int[] {0})[0]) {
      SpillRecord.readChunk(
          chunk,
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) ->
              pairs.add(
                  new String(key, keyOffset, keyLength, UTF_8)
                      + "="
                      + new String(value, valueOffset, valueLength, UTF_8)));
    }
    return pairs;
  }
}

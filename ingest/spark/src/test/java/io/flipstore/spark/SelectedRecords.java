package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.InputException;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.history.InputHistory;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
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
    SparkRecords records;
    try {
      SparkInput files = new SparkInput(session, format, options, LiveManifestLookup.NONE, input);
      new InputHistory(new InMemoryBlobStore(), "table").checkFiles(files.describeFiles());
      records =
          files
              .selectRecords(KeyDefinition.fromOptions(keyNames, null), List.of(), zeroPadding)
              .records();
      records.validateRows(0);
    } catch (InputException e) {
      throw TextOptions.translateOptions(e);
    }
    return HashShuffle.sortRecords(records, 0, 1)
        .map(row ->
            new String(row.getBinary(HashShuffle.KEY_INDEX), UTF_8)
                + "="
                + new String(row.getBinary(HashShuffle.VALUE_INDEX), UTF_8))
        .collect();
  }
}

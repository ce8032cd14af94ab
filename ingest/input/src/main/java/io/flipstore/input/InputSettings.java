package io.flipstore.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to read input files.
 *
 * @param key null selects the column named "key", else the live version's key
 * @param valueColumns empty selects the column named "value", else all the others
 * @param format null selects the format of each file by its name
 * @param skippedLineCount the number of lines to ignore at the start of each text file
 * @param zeroPadding null refuses a value that it would affect
 */
public record InputSettings(
    @Nullable KeyDefinition key,
    List<String> valueColumns,
    @Nullable InputFormat format,
    Charset encoding,
    int skippedLineCount,
    CsvSettings csv,
    @Nullable ZeroPadding zeroPadding) {
  public static final InputSettings DEFAULTS =
      new InputSettings(null, List.of(), null, UTF_8, 0, CsvSettings.DEFAULTS);

  public InputSettings {
    valueColumns = List.copyOf(valueColumns);
    if (skippedLineCount < 0) {
      throw new IllegalArgumentException(
          "--skip-lines must not be negative, but is " + skippedLineCount);
    }
  }

  /** Creates settings with at most one key column, and without {@code zeroPadding}. */
  public InputSettings(
      @Nullable String keyColumn,
      List<String> valueColumns,
      @Nullable InputFormat format,
      Charset encoding,
      int skippedLineCount,
      CsvSettings csv) {
    this(
        keyColumn == null ? null : KeyDefinition.ofColumn(keyColumn),
        valueColumns,
        format,
        encoding,
        skippedLineCount,
        csv,
        null);
  }

  /** Returns the names that the user gave for the key and the value. */
  public List<String> getRequestedNames() {
    return key == null
        ? valueColumns
        : Stream.concat(key.names().stream(), valueColumns.stream()).toList();
  }
}

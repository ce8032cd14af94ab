package io.flipstore.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read input files.
 *
 * @param keyColumn null selects the column named "key", else the first
 * @param valueColumns empty selects the column named "value", else all the others
 * @param format null selects the format of each file by its name
 * @param skippedLineCount the number of lines to ignore at the start of each text file
 * @param zeroPadding null refuses a value that it would affect
 */
public record InputSettings(
    @Nullable String keyColumn,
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

  /** Creates settings without {@code zeroPadding}, which only Parquet files need. */
  public InputSettings(
      @Nullable String keyColumn,
      List<String> valueColumns,
      @Nullable InputFormat format,
      Charset encoding,
      int skippedLineCount,
      CsvSettings csv) {
    this(keyColumn, valueColumns, format, encoding, skippedLineCount, csv, null);
  }
}

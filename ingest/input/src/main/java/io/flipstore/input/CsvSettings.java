package io.flipstore.input;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dialect of CSV and TSV files.
 *
 * @param delimiter null selects a comma for CSV and a tab for TSV
 * @param hasQuoting whether a double quote at the start of a field opens a quoted field
 * @param isTrimming whether spaces around fields are removed
 * @param columnNames if not empty, the files have no header row, unless {@code replacesHeader}
 * @param escape null reads RFC 4180, but refuses a field that another dialect would read
 *     differently
 * @param nullTexts the unquoted fields that mean null. If the list is null none does, and {@code
 *     \N} is refused as ambiguous
 * @param allowsHeaderRows whether a row that repeats the header's names, or a last row of sums, is
 *     data
 * @param replacesHeader whether the files have a header row, which {@code columnNames} replaces
 */
public record CsvSettings(
    @Nullable Character delimiter,
    boolean hasQuoting,
    boolean isTrimming,
    List<String> columnNames,
    @Nullable CsvEscape escape,
    @Nullable List<String> nullTexts,
    boolean allowsHeaderRows,
    boolean replacesHeader)
    implements Serializable {

  public static final CsvSettings DEFAULTS = new CsvSettings(null, true, false, List.of());

  /** A dialect whose escapes and nulls are not specified. */
  public CsvSettings(
      @Nullable Character delimiter,
      boolean hasQuoting,
      boolean isTrimming,
      List<String> columnNames) {
    this(delimiter, hasQuoting, isTrimming, columnNames, null, null);
  }

  /** A dialect in which a repeated header is malformed. */
  public CsvSettings(
      @Nullable Character delimiter,
      boolean hasQuoting,
      boolean isTrimming,
      List<String> columnNames,
      @Nullable CsvEscape escape,
      @Nullable List<String> nullTexts) {
    this(delimiter, hasQuoting, isTrimming, columnNames, escape, nullTexts, false, false);
  }

  public CsvSettings {
    if (!hasQuoting && (escape == CsvEscape.QUOTE || escape == CsvEscape.BACKSLASH)) {
      throw new IllegalArgumentException(
          "--escape quote and --escape backslash apply to quoted fields, so they cannot be combined with --no-quotes");
    }
    columnNames = List.copyOf(columnNames);
    if (delimiter != null && (delimiter > Byte.MAX_VALUE || "\"\r\n".indexOf(delimiter) >= 0)) {
      throw new IllegalArgumentException(
          "--delimiter must be an ASCII character other than a double quote or a line break");
    }
    if (isTrimming && delimiter != null && delimiter == ' ') {
      throw new IllegalArgumentException("--trim cannot be combined with a space as --delimiter");
    }
  }

  /** Returns whether a delimiter or null text suggests the text format of PostgreSQL's COPY. */
  public static boolean mayBePostgresText(char delimiter, @Nullable List<String> nullTexts) {
    return (delimiter != ',' && delimiter != ';')
        || (nullTexts != null && nullTexts.contains("\\N"));
  }
}

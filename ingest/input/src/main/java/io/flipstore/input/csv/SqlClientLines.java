package io.flipstore.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the lines that sqlcmd and psql print around the rows of a result. Immutable. */
final class SqlClientLines {
  private static final String UNDERLINE_PROBLEM =
      "the row underlines the header, as sqlcmd does; delete it, or replace the header with --skip-lines and --columns";
  private static final String ROW_COUNT_PROBLEM =
      "the row is a SQL client's row count; delete it, or export with psql --csv or SET NOCOUNT ON. If it is data, quote it";
  private static final Pattern ZERO_WIDTH_CHARACTER = Pattern.compile("[\\p{Mn}\\p{Me}\\p{Cf}]");

  private final long firstRowLine;
  private final List<String> headerFields;
  private final int headerLineBytes;

  /**
   * @param firstRowLine the line after the header and the skipped lines
   * @param headerFields the header's fields, or empty to accept an underline
   * @param headerLineBytes the length of the header's line if its padding is trimmed, or else 0
   */
  SqlClientLines(long firstRowLine, List<String> headerFields, int headerLineBytes) {
    this.headerLineBytes = headerLineBytes;
    this.firstRowLine = firstRowLine;
    this.headerFields = headerFields;
  }

  /** Returns why {@code row} is not data, or null. */
  @Nullable String findProblem(CsvTokenizer row) {
    if (row.getProblem() != null) {
      return null;
    }
    if (row.getLine() == firstRowLine && isUnderline(row)) {
      return UNDERLINE_PROBLEM;
    }
    return row.getFieldCount() == 1 && isRowCount(row) ? ROW_COUNT_PROBLEM : null;
  }

  /** One dash is a common placeholder, and a sorted list of words can start with several. */
  private boolean isUnderline(CsvTokenizer row) {
    if (row.getFieldCount() != headerFields.size()) {
      return false;
    }
    boolean hasLongField = false;
    for (int column = 0; column < headerFields.size(); column++) {
      int length = row.getFieldLength(column);
      String name = headerFields.get(column);
      if (length < getMinWidth(name)
          || (headerFields.size() == 1 && !isWidthOfSingleColumn(length, name))
          || !row.isUnquotedText(column, "-".repeat(length).getBytes(UTF_8))) {
        return false;
      }
      hasLongField |= length > 1;
    }
    return hasLongField;
  }

  /** A client measures {@code name} in display columns, characters or bytes. */
  private boolean isWidthOfSingleColumn(int width, String name) {
    int nameBytes = name.getBytes(UTF_8).length;
    int paddingBytes = headerLineBytes - nameBytes;
    return width <= nameBytes
        || (width >= getMinWidth(name) + paddingBytes && width <= headerLineBytes);
  }

  private static int getMinWidth(String name) {
    return (int) ZERO_WIDTH_CHARACTER.matcher(name).replaceAll("").codePoints().count();
  }

  /** The count must be that of the preceding lines. sqlcmd prints an empty line before it. */
  private boolean isRowCount(CsvTokenizer row) {
    if (!row.startsWith(0, '(')) {
      return false;
    }
    long lineCount = row.getLine() - firstRowLine;
    return row.isUnquotedText(0, formatRowCount(lineCount, lineCount == 1 ? "row" : "rows"))
        || row.isUnquotedText(0, formatRowCount(lineCount - 1, "rows affected"))
        || row.isUnquotedText(0, formatRowCount(lineCount - 1, "row affected"));
  }

  private static byte[] formatRowCount(long rowCount, String unit) {
    return ("(" + rowCount + " " + unit + ")").getBytes(UTF_8);
  }
}

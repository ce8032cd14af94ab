package io.flipstore.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Converts the records of one split to rows, and refuses fields whose dialect is ambiguous. */
final class CsvRowParser {
  private static final byte[] COMMON_NULL_TEXT = {'\\', 'N'};

  private final CsvSyntax syntax;
  private final CsvTokenizer tokenizer;
  private final RowEncoder encoder;
  private final int columnCount;
  private final BitSet keyColumns = new BitSet();
  private final boolean areNullsSpecified;
  private final byte[][] nullTexts;
  private final boolean mayBePostgresText;

  CsvRowParser(
      CsvSettings settings,
      CsvSyntax syntax,
      CsvTokenizer tokenizer,
      RowEncoder encoder,
      int columnCount) {
    this.syntax = syntax;
    this.tokenizer = tokenizer;
    this.encoder = encoder;
    this.columnCount = columnCount;
    encoder.getMapping().keyIndexes().forEach(keyColumns::set);
    areNullsSpecified = settings.nullTexts() != null;
    nullTexts =
        settings.nullTexts() == null
            ? new byte[][] {COMMON_NULL_TEXT}
            : settings.nullTexts().stream()
                .map(text -> text.getBytes(UTF_8))
                .toArray(byte[][]::new);
    mayBePostgresText =
        syntax.escape() == null
            && CsvSettings.mayBePostgresText((char) syntax.delimiter(), settings.nullTexts());
    encoder.countEmptyAsNull();
  }

  /**
   * Fills the encoder from the tokenizer's record, and returns null or why the row is malformed.
   */
  @Nullable String parseRow() {
    String problem = tokenizer.getProblem();
    if (problem == null && tokenizer.getFieldCount() != columnCount) {
      problem =
          syntax.escape() == null
                  && tokenizer.getFieldCount() > columnCount
                  && tokenizer.hasBackslashDelimiter()
              ? "the row has too many fields, and a backslash precedes a delimiter; for PostgreSQL's COPY, pass --escape postgres"
              : describeFieldCount(columnCount, tokenizer.getFieldCount());
    }
    if (problem != null && syntax.escape() == null && tokenizer.hasBackslashQuote()) {
      return "the row is invalid, and a backslash precedes a quote in it; for Spark's escaping, pass --escape backslash";
    }
    for (int column = 0; problem == null && column < columnCount; column++) {
      if (mayContainRows(column)) {
        return "a quoted field spans lines that could be rows; pass --no-quotes if quotes are ordinary characters, or --escape quote if it is one field";
      }
      if (encoder.isSelected(column)) {
        problem = parseField(column);
      }
    }
    return problem;
  }

  /** Files with a delimiter other than a comma or a semicolon are often written without quoting. */
  private boolean mayContainRows(int column) {
    return tokenizer.getFieldForm(column) == CsvTokenizer.FieldForm.MULTILINE
        && syntax.escape() == null
        && syntax.delimiter() != ','
        && syntax.delimiter() != ';'
        && (columnCount == 1 || tokenizer.containsDelimiter(column));
  }

  private @Nullable String parseField(int column) {
    if (keyColumns.get(column) && tokenizer.isFieldEmpty(column)) {
      ColumnMapping mapping = encoder.getMapping();
      return (mapping.keyIndexes().size() == 1
              ? "the key"
              : "key part " + Header.quoteName(mapping.columnNames().get(column)))
          + " is empty, which means null in CSV";
    }
    for (byte[] nullText : nullTexts) {
      if (tokenizer.isUnquotedText(column, nullText)) {
        encoder.getField(column).setNull();
        return areNullsSpecified || syntax.escape() == CsvEscape.POSTGRES
            ? null
            : "a field is \\N; pass --escape postgres for PostgreSQL's COPY, --null '\\N' if it means null in another format, or --no-null if it is text";
      }
    }
    if (syntax.escape() == null
        && tokenizer.getFieldForm(column) == CsvTokenizer.FieldForm.DOUBLED_BACKSLASHES) {
      return "a quoted field has doubled backslashes; pass --escape backslash for Spark's escaping, or --escape quote to keep them";
    }
    if (mayBePostgresText && tokenizer.hasOnlyPostgresEscapes(column)) {
      return "a field has backslash sequences; pass --escape postgres to decode those of PostgreSQL's COPY, or --escape none to keep them";
    }
    if (syntax.escape() == CsvEscape.POSTGRES && !tokenizer.unescapePostgresField(column)) {
      return "a field has a backslash sequence that --escape postgres does not define";
    }
    tokenizer.copyField(column, encoder.getField(column));
    return null;
  }

  private static String describeFieldCount(int expected, int actual) {
    return "expected "
        + expected
        + (expected == 1 ? " field" : " fields")
        + ", found "
        + actual
        + (actual > expected
            ? "; quote fields that contain the delimiter, or pass --skip-lines if a title precedes the header"
            : "");
  }
}

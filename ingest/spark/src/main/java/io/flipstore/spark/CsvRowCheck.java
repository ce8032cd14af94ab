package io.flipstore.spark;

import com.univocity.parsers.csv.CsvFormat;
import com.univocity.parsers.csv.CsvParserSettings;
import java.util.regex.Pattern;

/**
 * Examines the text that Spark's CSV parser has read for one row, with its line ending. That parser
 * accepts some unescaped quotes even with the setting RAISE_ERROR, so it cannot do this itself.
 */
final class CsvRowCheck {
  private final String lineSeparator;
  private final Pattern validRow;

  /** {@code lineSeparator} is the one that the parser with {@code settings} has detected. */
  CsvRowCheck(CsvParserSettings settings, String lineSeparator) {
    this.lineSeparator = lineSeparator;
    CsvFormat format = settings.getFormat();
    String quote = toPattern(format.getQuote());
    String escape = toPattern(format.getQuoteEscape());
    String escapedEscape = toPattern(format.getCharToEscapeQuoteEscaping()) + escape;
    String delimiter = Pattern.quote(format.getDelimiterString());
    String lineEnding = "(?:" + Pattern.quote(lineSeparator) + "|\\n)";
    String insideField = "(?!" + delimiter + "|" + lineEnding + ")";
    String spaces = "(?:" + insideField + "[\\x00- ])*+";
    // Possessive groups need no stack space per repetition.
    String quotedField = "%s(?:%s|%s%1$s|[^%1$s])*+%1$s".formatted(quote, escapedEscape, escape);
    String field =
        "%s(?:%s%s|(?!%s)(?:%s.)*+)"
            .formatted(
                settings.getIgnoreLeadingWhitespaces() ? spaces : "",
                quotedField,
                spaces,
                quote,
                insideField);
    validRow =
        Pattern.compile(
            "%s(?:%s%1$s)*+%s?".formatted(field, delimiter, lineEnding), Pattern.DOTALL);
  }

  /** The parser also ends a line at LF if the separator is another one. */
  boolean hasLineBreak(String rowText) {
    return endsBeforeLastCharacter(rowText, lineSeparator)
        || endsBeforeLastCharacter(rowText, "\n");
  }

  boolean hasUnescapedQuote(String rowText) {
    return !validRow.matcher(rowText).matches();
  }

  private static String toPattern(char character) {
    return "\\x{%x}".formatted((int) character);
  }

  static boolean endsBeforeLastCharacter(String text, String separator) {
    int index = text.indexOf(separator);
    return index >= 0 && index + separator.length() < text.length();
  }
}

package io.flipstore.spark;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import com.univocity.parsers.csv.UnescapedQuoteHandling;
import io.flipstore.input.InputException;
import io.flipstore.input.StreamedFile;
import io.flipstore.input.TextChecks;
import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonUtils;
import org.apache.spark.sql.catalyst.csv.CSVOptions;

/**
 * Refuses an unclosed quote in any dialect of Spark's CSV parser, which would merge the following
 * rows into one field.
 *
 * <p>That parser accepts the end of a file inside quotes. So the check appends a delimiter and a
 * sentinel to the text: the delimiter becomes part of the last field only if a quote is open.
 *
 * <p>The opening quote of a later row can also close the field, and then appears as an unescaped
 * quote. So a row of several lines must have none, whatever the option unescapedQuoteHandling is.
 */
final class CsvQuoteCheck implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final char SENTINEL = '\uffff';
  private static final Pattern STRAY_PREFIX = Pattern.compile("[\ufeff\r]");

  /** The options of Spark's reader, with the builder's defaults. Keys ignore case. */
  private final Map<String, String> options;

  CsvQuoteCheck(Map<String, String> options) {
    this.options = options;
  }

  void checkFile(StreamedFile file, Charset encoding) throws IOException {
    CSVOptions sparkOptions = new CSVOptions(PythonUtils.toScalaMap(options), false, "UTC");
    boolean isMultiLine = sparkOptions.multiLine();
    if (!isMultiLine && !"FAILFAST".equalsIgnoreCase(options.get("mode"))) {
      // Spark parses each line separately, and the user has allowed malformed lines.
      return;
    }
    CsvParserSettings settings = sparkOptions.asParserSettings();
    settings.setMaxColumns(settings.getMaxColumns() + 1);
    settings.setLineSeparatorDetectionEnabled(!options.containsKey("lineSep"));
    if (!options.containsKey("unescapedQuoteHandling")) {
      // By default, Spark would store the quotes of a malformed field.
      settings.setUnescapedQuoteHandling(UnescapedQuoteHandling.RAISE_ERROR);
    }
    String suffix = settings.getFormat().getDelimiterString() + SENTINEL;
    CsvParser parser = new CsvParser(settings);
    long lastValidLine = 0;
    long rowCount = 0;
    // Without multiLine, Spark splits a file at every CR, LF and CR LF before it parses the lines.
    boolean hasAnyLineEnding = !isMultiLine && !options.containsKey("lineSep");
    String lineSeparatorOption = options.getOrDefault("lineSep", "");
    boolean detectsLineEnding = isMultiLine && settings.isLineSeparatorDetectionEnabled();
    try (Reader content = TextChecks.openReader(file, encoding);
        SuffixedReader text =
            new SuffixedReader(hasAnyLineEnding ? new LineFeedReader(content) : content, suffix)) {
      parser.beginParsing(text);
      CsvRowCheck rowCheck =
          new CsvRowCheck(settings, new String(parser.getContext().lineSeparator()));
      for (String[] row = parser.parseNext(); row != null; row = parser.parseNext()) {
        String lastField = row[row.length - 1];
        if (lastField != null && lastField.endsWith(suffix)) {
          throw createError(file, lastValidLine, "");
        }
        String rowText = Objects.toString(parser.getContext().currentParsedContent(), "");
        if (rowCheck.hasLineBreak(rowText)) {
          if (!isMultiLine) {
            throw createError(
                file, lastValidLine, " on its line; for quoted line breaks, omit multiLine=false");
          }
          if (rowCheck.hasUnescapedQuote(rowText)) {
            if (rowText.indexOf(settings.getFormat().getQuote()) < 0) {
              throw new InputException(
                  describePosition(file, lastValidLine)
                      + ", the line ending changes, and Spark would merge rows; use one line ending in the whole file");
            }
            throw createError(
                file,
                lastValidLine,
                ", or a row has both a quoted line break and an unescaped quote; close or escape that quote");
          }
        }
        // The parser takes the first line ending of a file for that of all lines.
        if ((detectsLineEnding || lineSeparatorOption.equals("\n"))
            && parser.getContext().lineSeparator().length == 1
            && rowText.endsWith("\r\n")
            && lastField != null
            && lastField.endsWith("\r")) {
          throw new InputException(
              describePosition(file, lastValidLine)
                  + (detectsLineEnding
                      ? ", the line ending changes from LF to CR LF, and Spark would store the CR; use one line ending in the whole file"
                      : ", a line ends with CR LF, but the option lineSep is LF, and Spark would store the CR; omit lineSep"));
        }
        if (rowCount > 0
            && row[0] != null
            && STRAY_PREFIX.matcher(row[0]).lookingAt()
            && STRAY_PREFIX.matcher(rowText).lookingAt()) {
          throw new InputException(
              describePosition(file, lastValidLine)
                  + ", a row starts with a byte-order mark or a CR, and Spark would store that character; pass concatenated files separately, and use one line ending");
        }
        lastValidLine = parser.getContext().currentLine();
        rowCount += rowText.equals(suffix) ? 0 : 1;
        text.rowLength = 0;
      }
      // A comment extends to the next line ending that equals lineSep or the file's first.
      if ((detectsLineEnding || lineSeparatorOption.startsWith("\r"))
          && sparkOptions.isCommentSet()
          && rowCount != countRowsWithAnyLineEnding(file, encoding, settings, suffix)) {
        throw new InputException(
            file.name()
                + ": the line ending changes, and Spark would omit a row after a comment or merge rows; use one line ending in the whole file");
      }
    } catch (TextParsingException e) {
      if (e.getCause() instanceof RowLengthException) {
        throw createError(
            file,
            lastValidLine,
            ", or the row exceeds the limit of " + TextChecks.MAX_ROW_LENGTH + " characters");
      }
      if (e.getCause() != null && !(e.getCause() instanceof TextParsingException)) {
        throw new InputException(file.name() + ": cannot read the file: " + e.getMessage(), e);
      }
      throw createError(
          file,
          lastValidLine,
          ", or text follows a closing quote; double the quotes inside a field, or pass --option 'escape=\\' for Spark's escaping, or --option quote= if quotes are data");
    }
  }

  private static long countRowsWithAnyLineEnding(
      StreamedFile file, Charset encoding, CsvParserSettings settings, String suffix)
      throws IOException {
    CsvParserSettings lineFeedSettings = settings.clone();
    lineFeedSettings.getFormat().setLineSeparator("\n");
    CsvParser parser = new CsvParser(lineFeedSettings);
    long rowCount = 0;
    try (SuffixedReader text =
        new SuffixedReader(new LineFeedReader(TextChecks.openReader(file, encoding)), suffix)) {
      parser.beginParsing(text);
      while (parser.parseNext() != null) {
        rowCount += suffix.equals(parser.getContext().currentParsedContent()) ? 0 : 1;
        text.rowLength = 0;
      }
    }
    return rowCount;
  }

  private static InputException createError(StreamedFile file, long lastValidLine, String detail) {
    return new InputException(
        describePosition(file, lastValidLine) + ", a quote is not closed" + detail);
  }

  private static String describePosition(StreamedFile file, long lastValidLine) {
    return file.name()
        + (lastValidLine == 0 ? ": in the first row" : ": after line " + lastValidLine);
  }

  private static final class RowLengthException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** Replaces each CR and each CR LF with LF. */
  private static final class LineFeedReader extends Reader {
    private final Reader text;
    private boolean isAfterCarriageReturn;

    LineFeedReader(Reader text) {
      this.text = text;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = text.read(buffer, offset, length);
      int end = offset;
      for (int index = offset; index < offset + count; index++) {
        char character = buffer[index];
        if (character != '\n' || !isAfterCarriageReturn) {
          buffer[end++] = character == '\r' ? '\n' : character;
        }
        isAfterCarriageReturn = character == '\r';
      }
      if (count <= 0) {
        return count;
      }
      return end > offset ? end - offset : read(buffer, offset, length);
    }

    @Override
    public void close() throws IOException {
      text.close();
    }
  }

  /** Appends a suffix to a text, and bounds the memory of the parser's current row. */
  private static final class SuffixedReader extends Reader {
    private final Reader text;
    private final Reader suffix;

    /** The characters read since the parser returned a row. */
    long rowLength;

    SuffixedReader(Reader text, String suffix) {
      this.text = text;
      this.suffix = new StringReader(suffix);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (rowLength > TextChecks.MAX_ROW_LENGTH) {
        throw new RowLengthException();
      }
      int count = text.read(buffer, offset, length);
      if (count < 0) {
        return suffix.read(buffer, offset, length);
      }
      rowLength += count;
      return count;
    }

    @Override
    public void close() throws IOException {
      text.close();
    }
  }
}

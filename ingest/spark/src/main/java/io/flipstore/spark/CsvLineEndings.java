package io.flipstore.spark;

import com.univocity.parsers.common.TextParsingException;
import com.univocity.parsers.csv.CsvParser;
import com.univocity.parsers.csv.CsvParserSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.StreamedFile;
import io.flipstore.input.TextChecks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.Serializable;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.spark.api.python.PythonUtils;
import org.apache.spark.sql.catalyst.csv.CSVOptions;
import org.jspecify.annotations.Nullable;

/**
 * The line endings of one CSV file. Spark's parser replaces a file's line ending inside quotes with
 * LF, unless the option lineSep names it. That option applies to all files.
 *
 * @param separator the file's first line ending, or empty if it has none
 * @param isQuoted whether a field contains {@code separator}, and that is not LF
 * @param isUniform whether setting lineSep to {@code separator} changes nothing else
 */
record CsvLineEndings(String fileName, String separator, boolean isQuoted, boolean isUniform)
    implements Serializable {

  /** {@code file} must have passed {@link CsvQuoteCheck}, which bounds the length of its rows. */
  static CsvLineEndings readFile(StreamedFile file, Charset encoding, Map<String, String> options)
      throws IOException {
    String separator = readFirstSeparator(file, encoding);
    if (!separator.startsWith("\r")) {
      return new CsvLineEndings(file.name(), separator, false, true);
    }
    CSVOptions sparkOptions = new CSVOptions(PythonUtils.toScalaMap(options), false, "UTC");
    CsvParser parser = new CsvParser(sparkOptions.asParserSettings());
    CsvParserSettings exactSettings = sparkOptions.asParserSettings();
    exactSettings.setLineSeparatorDetectionEnabled(false);
    exactSettings.setNormalizeLineEndingsWithinQuotes(false);
    exactSettings.getFormat().setLineSeparator(separator);
    CsvParser exactParser = new CsvParser(exactSettings);
    boolean isQuoted = false;
    boolean isUniform = true;
    try (Reader text = TextChecks.openReader(file, encoding);
        Reader exactText = TextChecks.openReader(file, encoding)) {
      parser.beginParsing(text);
      exactParser.beginParsing(exactText);
      for (String[] row = parser.parseNext(); row != null; row = parser.parseNext()) {
        isQuoted |= hasQuotedSeparator(row, parser, separator);
        isUniform = isUniform && Arrays.equals(row, readNormalizedRow(exactParser, separator));
      }
      isUniform = isUniform && exactParser.parseNext() == null;
    } catch (TextParsingException e) {
      throw new InputException(file.name() + ": cannot read the file: " + e.getMessage(), e);
    }
    return new CsvLineEndings(file.name(), separator, isQuoted, isUniform);
  }

  /** Returns the value of the option lineSep that keeps quoted line endings, if one is needed. */
  static Optional<String> chooseSeparator(List<CsvLineEndings> files) throws InputException {
    CsvLineEndings quoted =
        files.stream().filter(CsvLineEndings::isQuoted).findFirst().orElse(null);
    if (quoted == null) {
      return Optional.empty();
    }
    for (CsvLineEndings file : files) {
      if (!file.isUniform
          || !(file.separator.isEmpty() || file.separator.equals(quoted.separator))) {
        throw new InputException(
            file.fileName
                + ": a line ending differs from the first one of "
                + quoted.fileName
                + ", so Spark's parser would remove the CR from a quoted line break; use one line ending in all files, or omit the options that select that parser");
      }
    }
    return Optional.of(quoted.separator);
  }

  private static String readFirstSeparator(StreamedFile file, Charset encoding) throws IOException {
    try (Reader text = new BufferedReader(TextChecks.openReader(file, encoding))) {
      for (int character = text.read(); character >= 0; character = text.read()) {
        if (character == '\n') {
          return "\n";
        }
        if (character == '\r') {
          return text.read() == '\n' ? "\r\n" : "\r";
        }
      }
      return "";
    }
  }

  private static boolean hasQuotedSeparator(String[] row, CsvParser parser, String separator) {
    return Arrays.stream(row).anyMatch(field -> field != null && field.contains("\n"))
        && CsvRowCheck.endsBeforeLastCharacter(
            Objects.toString(parser.getContext().currentParsedContent(), ""), separator);
  }

  private static String @Nullable [] readNormalizedRow(CsvParser parser, String separator) {
    String[] row = parser.parseNext();
    for (int index = 0; row != null && index < row.length; index++) {
      if (row[index] != null) {
        row[index] = row[index].replace(separator, "\n");
      }
    }
    return row;
  }
}

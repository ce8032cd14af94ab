package io.flipstore.spark;

import static io.flipstore.spark.SelectedRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** CSV options and directory names that Spark's readers interpret differently from Flipstore's. */
class SparkDialectTest {
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();

  @TempDir Path directory;

  static Stream<Arguments> createUnclosedQuotes() {
    return Stream.of(
        Arguments.of("comment=#", "key,value\na,\"1\nb,2\n"),
        Arguments.of("comment=#", "key,value\na,\"1\nb,\"2\nc,3\n"),
        Arguments.of("comment=#", "key,value\na,\"1\nb,\"2\"\n"),
        Arguments.of("mode=DROPMALFORMED", "key,value\r\na,\"1\"\"\r\nb,2"),
        Arguments.of("quote='", "key,value\na,'1\nb,2\n"),
        Arguments.of("sep=||", "key||value\na||\"1\nb||2\n"),
        Arguments.of("comment=# escape=\\", "key,value\na,\"1\\\"\nb,2\n"),
        Arguments.of("comment=# escape=\\", "key,value\na,\"1\nb,\"\"\n"),
        Arguments.of("lineSep=; unescapedQuoteHandling=SKIP_VALUE", "key,value;a,\"1;b,\"2\";"),
        Arguments.of("lineSep=;", "key,value;a,\"1;b,2;"),
        Arguments.of("ignoreLeadingWhiteSpace=true", "key,value\na, \"1\nb,2\n"),
        Arguments.of("unescapedQuoteHandling=STOP_AT_CLOSING_QUOTE", "key,value\na,\"1\nb,2\n"),
        Arguments.of("comment=# multiLine=false", "key,value\na,\"1\nb,2\"\n"));
  }

  @ParameterizedTest
  @MethodSource("createUnclosedQuotes")
  void refusesUnclosedQuote(String options, String text) {
    assertThatThrownBy(() -> readCsv(options, text))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("a.csv", "after line 1", "a quote is not closed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"STOP_AT_CLOSING_QUOTE", "STOP_AT_DELIMITER", "BACK_TO_DELIMITER", "SKIP_VALUE"})
  void refusesUnclosedQuoteBeforeQuotedFieldWithUnescapedQuoteHandling(String handling) {
    for (String rows : List.of("a,\"1\nb,\"2\"\n", "a,\"1\nb,\"2\"", "a,\"1\nb,\"2\nc,\"3\"\n")) {
      assertThatThrownBy(() -> readCsv("unescapedQuoteHandling=" + handling, "key,value\n" + rows))
          .hasMessageContainingAll("a.csv", "after line 1", "a quote is not closed");
    }
  }

  @Test
  void readsUnescapedQuoteAndQuotedLineBreakInDifferentRows() throws IOException {
    String text = "key,value\r\n\r\na,\"5\" disk\"\r\nb,\"1\r\n\"\"2\"\"\"\r\n#\r\nc,\"x\"y\"";

    assertThat(readCsv("comment=# unescapedQuoteHandling=STOP_AT_CLOSING_QUOTE", text))
        .containsExactlyInAnyOrder("a=5\" disk", "b=1\r\n\"2\"", "c=x\"y");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"key,value\r\na,1\r\nb,2\nc,\"3\"\nd,4\n", "key,value\na,1\rb,2\r\nc,3\rd,4"})
  void readsMixedLineEndingsWithoutMultiLine(String text) throws IOException {
    assertThat(readCsv("comment=# multiLine=false", text))
        .containsExactlyInAnyOrder("a=1", "b=2", "c=3", "d=4");
    assertThatThrownBy(() -> readCsv("comment=# multiLine=false", text + "\r\ne,\"5\r\nf,6\"\n"))
        .hasMessageContaining("a quote is not closed on its line");
  }

  @ParameterizedTest
  @ValueSource(strings = {"comment=#", "inferSchema=true"})
  void keepsQuotedLineEndings(String options) throws IOException {
    writeFile("b.csv", "key,value");
    for (String ending : List.of("\r\n", "\r", "\n")) {
      String text = "key,value%1$sa,\"1%1$s2\n3\"%1$sb,x%1$s".formatted(ending);

      assertThat(readCsv(options, text)).containsExactlyInAnyOrder("a=1" + ending + "2\n3", "b=x");
    }
  }

  @Test
  void refusesFilesWithDifferentLineEndingsOnlyIfOneIsQuoted() throws IOException {
    writeFile("b.csv", "key,value\nb,2\n");

    assertThat(readCsv("comment=#", "key,value\r\n\r\n#\r\na,\"1\n1\"\r\n"))
        .containsExactlyInAnyOrder("a=1\n1", "b=2");
    assertThatThrownBy(() -> readCsv("comment=#", "key,value\r\na,\"1\r\n1\"\r\n"))
        .hasMessageContainingAll("b.csv", "line ending");
  }

  @Test
  void refusesCarriageReturnOfMixedLineEndingsWithConversionOption() {
    assertThatThrownBy(() -> readCsv("inferSchema=true", "key,value\na,x\r\nb,y\n"))
        .hasMessageContainingAll("a.csv", "after line 1", "line ending");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\r\n# note\na,1\r\nb,2\r\n",
        "key,value\r\nb,2\r\n# note\na,1\n",
        "key,value\n# note\ra,1\nb,2\n"
      })
  void refusesCommentThatWouldIncludeARow(String text) {
    assertThatThrownBy(() -> readCsv("comment=#", text))
        .hasMessageContainingAll("a.csv", "line ending");
  }

  @Test
  void readsLastCommentWithAnotherLineEnding() throws IOException {
    assertThat(readCsv("comment=#", "key,value\r\na,\"1\n#\n\"\r\n# end\n"))
        .containsExactly("a=1\n#\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ufeff", "\r"})
  void refusesRowThatWouldKeepLeadingCharacter(String character) throws IOException {
    assertThatThrownBy(() -> readCsv("quote='", "key,value\nb,2\n" + character + "a,1\n"))
        .hasMessageContainingAll("a.csv", "after line 2", "Spark would store");
    assertThat(readCsv("quote='", "\ufeffkey,value\n'" + character + "a',1\n"))
        .containsExactly(character + "a=1");
  }

  @Test
  void nullDirectoryKeepsIntegerType() throws IOException {
    writeKey("parquet", "x=%31/year=2027", "a");
    writeKey("parquet", "x=2/year=NULL", "b");

    assertThat(
            readRecords(
                SESSION, "parquet", Map.of("nullValue", "NULL"), directory.toString(), "key"))
        .containsExactlyInAnyOrder("a={\"x\":1,\"year\":2027}", "b={\"x\":2,\"year\":null}");
    assertThat(
            readRecords(SESSION, "parquet", Map.of("nullValue", ""), directory.toString(), "key"))
        .containsExactlyInAnyOrder(
            "a={\"x\":1,\"year\":\"2027\"}", "b={\"x\":2,\"year\":\"NULL\"}");
  }

  @Test
  @ExpectedToFail("Spark's parser takes a quoted LF in the header for the line ending")
  void readsHeaderWithQuotedLineFeedAboveOtherLineEndings() throws IOException {
    assertThat(readCsv("inferSchema=true", "key,\"price\n(EUR)\"\r\na,1.5\r\n"))
        .containsExactly("a=1.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"comment=#", "inferSchema=true", "comment=# multiLine=false"})
  void refusesCarriageReturnThatLineSeparatorOmits(String options) {
    assertThatThrownBy(() -> readCsv(options + " lineSep=\n", "key,value\r\na,x\r\n"))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("a.csv", "store the CR", "lineSep");
  }

  @Test
  @ExpectedToFail("With multiLine=false, only the mode FAILFAST has its lines checked")
  void refusesCommentThatWouldIncludeARowInPermissiveMode() {
    String options = "comment=# lineSep=\r\n multiLine=false mode=PERMISSIVE";

    assertThatThrownBy(() -> readCsv(options, "key,value\r\n# note\na,1\r\nb,2\r\n"))
        .isInstanceOf(InputException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", ";"})
  void readsCommentsWithMatchingLineSeparator(String separator) throws IOException {
    String text = "# a\nkey,value\n\n# b\na,1\nb,2\n".replace("\n", separator);

    for (String options : List.of("comment=#", "comment=# multiLine=false")) {
      assertThat(readCsv(options + " lineSep=" + separator, text))
          .containsExactlyInAnyOrder("a=1", "b=2");
    }
  }

  @Test
  void keepsOtherLineEndingsInValuesWithLineSeparator() throws IOException {
    assertThat(readCsv("comment=# lineSep=\n", "key,value\na,1\r2\n")).containsExactly("a=1\r2");
    assertThat(readCsv("comment=# lineSep=\r\n", "key,value\r\na,\"1\n#2\"\r\n"))
        .containsExactly("a=1\n#2");
  }

  @Test
  void refusesCommentThatWouldIncludeARowWithoutMultiLine() {
    String options = "comment=# lineSep=\r\n multiLine=false";

    assertThatThrownBy(() -> readCsv(options, "key,value\r\n# note\na,1\r\nb,2\r\n"))
        .hasMessageContaining("omit a row after a comment");
  }

  @Test
  void refusesCommentThatWouldIncludeARowWithLineSeparator() {
    assertThatThrownBy(
            () -> readCsv("comment=# lineSep=\r\n", "key,value\r\n# note\na,1\r\nb,2\r\n"))
        .isInstanceOf(InputException.class);
  }

  @Test
  void namesMixedLineEndingsAsCauseOfMergedRows() {
    assertThatThrownBy(() -> readCsv("comment=#", "key,value\r\na,1\r\nb,2\nc,3\nd,4\n"))
        .hasMessageContainingAll("after line 2", "line ending");
  }

  @Test
  void refusesCarriageReturnOfMixedLineEndings() throws IOException {
    String text = "key,value\na,1\r\nb,2\n";

    assertThatThrownBy(() -> readCsv("comment=#", text))
        .hasMessageContainingAll("a.csv", "after line 1", "line ending");
    assertThat(readCsv("comment=#", "key,value\na,\"1\"\r\nb,\"2\r\"\n"))
        .containsExactlyInAnyOrder("a=1", "b=2\r");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          csv  | comment=#       | key    | key,value\\na,1\\n
          csv  | header=false    | _c0    | a,1\\n
          json | multiLine=true  | key    | {"key":"a",\\n"value":1}
          """)
  void readsFileWithGlobCharactersInItsPath(
      String format, String option, String keyColumn, String text) throws IOException {
    Path input = Files.createDirectory(directory.resolve("{x}"));
    Files.writeString(input.resolve("venue_[0]." + format), text.translateEscapes());

    assertThat(readRecords(SESSION, format, parseOptions(option), directory.toString(), keyColumn))
        .containsExactly("a=1");
  }

  @Test
  void refusesUnclosedQuoteAtRowLimit() {
    String text = "key,value\na,\"1\n" + "b,2\n".repeat(11 << 20);

    assertThatThrownBy(() -> readCsv("comment=#", text))
        .hasMessageContainingAll("a quote is not closed", "exceeds the limit");
  }

  static Stream<Arguments> createValidQuotes() {
    return Stream.of(
        Arguments.of("comment=#", "#,\"x\nkey,value\na,\"1\n#\"\"\"\n#,\"x", "1\n#\""),
        Arguments.of("comment=#", "key,value\r\na,\"1,2\"", "1,2"),
        Arguments.of("comment=#", "key,value\na,5\" disk", "5\" disk"),
        Arguments.of("comment=# quote=", "key,value\na,\"1\n", "\"1"),
        Arguments.of("quote='", "key,value\na,\"1\n", "\"1"),
        Arguments.of("sep=||", "key||value\na||1|\n", "1|"),
        Arguments.of("comment=# escape=\\", "key,value\na,\"1\\\"\\\\\"\n", "1\"\\"),
        Arguments.of("comment=# maxColumns=2", "key,value\na,1", "1"),
        Arguments.of("comment=# multiLine=false", "key,value\r\na,\"1,2\"\n", "1,2"),
        Arguments.of("mode=DROPMALFORMED multiLine=false", "key,value\n\"b,2\na,1\n", "1"),
        Arguments.of(
            "unescapedQuoteHandling=STOP_AT_DELIMITER", "key,value\na,\"1\"x\n", "\"1\"x"));
  }

  @ParameterizedTest
  @MethodSource("createValidQuotes")
  void readsValidQuotes(String options, String text, String expectedValue) throws IOException {
    assertThat(readCsv(options, text)).containsExactly("a=" + expectedValue);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\n\n", "\ufeff\n\n\n"})
  void enforcedSchemaSkipsHeaderAfterBlankLines(String prefix) throws IOException {
    writeFile("b.csv", prefix + "id,\"other\nname\"\nb,2\n");
    writeFile("c.csv", "\r\n\r\nkey,value\r\nc,3\r\n");

    assertThat(readCsv("enforceSchema=true", prefix + "key,value\na,1\n"))
        .containsExactlyInAnyOrder("a=1", "b=2", "c=3");
  }

  @Test
  void enforcedSchemaKeepsFirstRowBelowUnnamedHeader() throws IOException {
    writeFile("a.csv", ",\na,1\n");

    assertThat(
            readRecords(
                SESSION, "csv", parseOptions("enforceSchema=true"), directory.toString(), "_c0"))
        .containsExactly("a=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void decodesEachDirectoryValue(String format) throws IOException {
    Map<String, String> valuesByText =
        Map.of(
            "%C3%BC", "\u00fc",
            "\u00c3\u00bc", "\u00c3\u00bc",
            "%FC", "%FC",
            "\u00fc", "\u00fc",
            "%2541", "%41",
            "100%", "100%",
            "a%2Fb%3Dc+d e", "a/b=c+d e",
            "__HIVE_DEFAULT_PARTITION__", "");
    List<String> texts = List.copyOf(valuesByText.keySet());
    for (String text : texts) {
      writeKey(format, "in%20put/value=" + text, "k" + texts.indexOf(text));
    }

    assertThat(readRecords(SESSION, format, Map.of(), directory + "/in%20put", "key"))
        .containsExactlyInAnyOrderElementsOf(
            texts.stream()
                .map(text -> "k" + texts.indexOf(text) + "=" + valuesByText.get(text))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void decodesDirectoryColumnNames(String format) throws IOException {
    writeKey(format, "gr%C3%B6%C3%9Fe=07/a%20b=1/l%C3%A4nge=2/stra%C3%9Fe=%C3%BC", "a");

    assertThat(readRecords(SESSION, format, Map.of(), directory.toString(), "key"))
        .containsExactly(
            "a={\"gr\u00f6\u00dfe\":\"07\",\"a b\":1,\"l\u00e4nge\":2,\"stra\u00dfe\":\"\u00fc\"}");
  }

  private void writeKey(String format, String path, String key) {
    SESSION
        .sql("SELECT '" + key + "' AS key")
        .write()
        .option("header", true)
        .format(format)
        .save(directory + "/" + path);
  }

  private void writeFile(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name), text);
  }

  private List<String> readCsv(String options, String text) throws IOException {
    writeFile("a.csv", text);
    return readRecords(SESSION, "csv", parseOptions(options), directory.toString(), "key");
  }

  private static Map<String, String> parseOptions(String options) {
    return Stream.of(options.split(" ", -1))
        .map(option -> option.split("=", 2))
        .collect(Collectors.toMap(option -> option[0], option -> option[1]));
  }
}

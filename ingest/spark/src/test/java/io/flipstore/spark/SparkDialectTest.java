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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV options and directory names that Spark's readers interpret differently from Flipstore's. */
class SparkDialectTest {
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "csv, comment=#",
    "csv, inferSchema=true",
    "csv, mode=DROPMALFORMED",
    "csv, sep=||",
    "csv, lineSep=;",
    "csv, emptyValue=x",
    "csv, unescapedQuoteHandling=SKIP_VALUE",
    "csv, ignoreLeadingWhiteSpace=true",
    "csv, delimeter=;",
    "json, multiLine=true",
    "json, allowComments=true",
    "json, primitivesAsString=true"
  })
  void refusesOptionThatTheReadersLack(String format, String option) throws IOException {
    writeKey(format, "input", "a");

    assertThatThrownBy(
            () -> readRecords(SESSION, format, parseOptions(option), directory + "/input", "key"))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll(option.substring(0, option.indexOf('=')), "SparkTableBuilder");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text",
        "XML",
        "com.databricks.spark.csv",
        "org.apache.spark.sql.execution.datasources.json.JsonFileFormat"
      })
  void refusesOtherTextSource(String format) {
    assertThat(SparkInput.isFileFormat(format)).isTrue();
    assertThatThrownBy(() -> readRecords(SESSION, format, Map.of(), directory.toString(), "key"))
        .hasMessageContainingAll("--format " + format, "SparkTableBuilder");
  }

  @Test
  void positionalColumnsHaveSparksNames() throws IOException {
    String text = "key,,x,X\na,1,2,3\n";
    assertThat(readCsv("enforceSchema=true", text))
        .containsExactly("a={\"_c1\":\"1\",\"x2\":\"2\",\"X3\":\"3\"}");
    assertThat(SESSION.read().option("header", true).csv(directory.toString()).columns())
        .containsExactly("key", "_c1", "x2", "X3");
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
  void readsHeaderWithQuotedLineFeedAboveOtherLineEndings() throws IOException {
    assertThat(readCsv("enforceSchema=true", "key,\"price\n(EUR)\"\r\na,1.5\r\n"))
        .containsExactly("a=1.5");
  }

  @Test
  void readsFileWithGlobCharactersInItsPath() throws IOException {
    Path input = Files.createDirectory(directory.resolve("{x}"));
    Files.writeString(input.resolve("empty.csv"), "\n");
    Files.writeString(input.resolve("venue_[0].csv"), "a,1\n");

    assertThat(
            readRecords(SESSION, "csv", parseOptions("header=false"), directory.toString(), "_c0"))
        .containsExactly("a=1");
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

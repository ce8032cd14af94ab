package io.flipstore.input.reader;

import static io.flipstore.input.reader.Inputs.openSource;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.readRows;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.flipstore.input.InputSettings;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.file.LocalFile;
import io.flipstore.input.reader.Inputs.Row;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files from csv-spectrum, parquet-testing and Avro, which are not part of the project. */
class PublicSamplesTest {
  private static final Path SAMPLES = Path.of(System.getProperty("flipstore.samples.directory"));
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @BeforeEach
  void requireSamples() {
    assumeTrue(
        Files.isDirectory(SAMPLES), "Skipped: the sample directory " + SAMPLES + " is absent");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "comma_in_quotes",
        "empty",
        "empty_crlf",
        "escaped_quotes",
        "json",
        "newlines",
        "newlines_crlf",
        "quotes_and_newlines",
        "simple",
        "simple_crlf",
        "utf8"
      })
  void readsCsvSpectrum(String name, @TempDir Path directory) throws Exception {
    // The *_crlf.csv samples are stored with LF, although their expected values have CRLF.
    String text = Files.readString(SAMPLES.resolve("csv-spectrum/" + name + ".csv"));
    Path file =
        Files.writeString(
            directory.resolve("sample.csv"),
            name.endsWith("_crlf") ? text.replaceAll("\r?\n", "\r\n") : text);
    JsonNode expected = MAPPER.readTree(SAMPLES.resolve("csv-spectrum/" + name + ".json").toFile());
    assertThat(readAllColumns(file.toString())).containsExactlyElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"avro/weather.avro", "avro/weather-snappy.avro", "avro/weather.json"})
  void readsWeather(String name) throws Exception {
    assertThat(readAllColumns(name))
        .map(JsonNode::toString)
        .isEqualTo(Files.readAllLines(SAMPLES.resolve("avro/weather.json")));
  }

  @ParameterizedTest
  @CsvSource({
    "tables/world-cities.csv, tables/world-cities.csv",
    "parquet/delta_byte_array.parquet, parquet/delta_byte_array_expect.csv",
    "parquet/delta_byte_array_expect.csv, parquet/delta_byte_array_expect.csv",
    "parquet/delta_encoding_required_column.parquet, parquet/delta_encoding_required_column_expect.csv",
    "parquet/delta_encoding_required_column_expect.csv, parquet/delta_encoding_required_column_expect.csv"
  })
  void matchesExpectedCsv(String name, String expectedName) throws Exception {
    try (CsvReader<CsvRecord> expected =
        CsvReader.builder().ofCsvRecord(SAMPLES.resolve(expectedName))) {
      assertThat(readAllColumns(name))
          .map(row -> row.valueStream().map(value -> value.asText("")).toList())
          .isEqualTo(expected.stream().skip(1).map(CsvRecord::getFields).toList());
    }
  }

  @Test
  void readsPandasChunkWhoseEmptyColumnIsFloatingPoint() throws Exception {
    assertThat(readPairs(SAMPLES.resolve("more-exports/chunk-nan"), selectColumns("id")))
        .containsExactly("a=x", "b=");
  }

  // The expected values of the following files are those that pyarrow reads.
  @Test
  void readsParquetTypes() throws Exception {
    assertThat(
            readPairs(SAMPLES.resolve("parquet/alltypes_dictionary.parquet"), selectColumns("id")))
        .hasSize(2)
        .endsWith(
            "1={\"bool_col\":false,\"tinyint_col\":1,\"smallint_col\":1,\"int_col\":1,\"bigint_col\":10,"
                + "\"float_col\":1.1,\"double_col\":10.1,\"date_string_col\":\"MDEvMDEvMDk=\","
                + "\"string_col\":\"MQ==\",\"timestamp_col\":\"2009-01-01T00:01:00Z\"}");
    assertThat(
            readPairs(
                SAMPLES.resolve("parquet/alltypes_plain.snappy.parquet"),
                selectColumns("id", "date_string_col")))
        .containsExactly("6=04/01/09", "7=04/01/09");
    assertThat(readPairs(SAMPLES.resolve("parquet/binary.parquet"), selectColumns("foo")))
        .isEqualTo(IntStream.range(0, 12).mapToObj(value -> (char) value + "=").toList());
    assertThat(
            readPairs(SAMPLES.resolve("parquet/list_columns.parquet"), selectColumns("int64_list")))
        .containsExactly(
            "[1,2,3]=[\"abc\",\"efg\",\"hij\"]", "[null,1]=", "[4]=[\"efg\",null,\"hij\",\"xyz\"]");
    assertThat(
            readPairs(
                SAMPLES.resolve("parquet/lz4_raw_compressed_larger.parquet"), selectColumns("a")))
        .hasSize(10_000)
        .startsWith("c7ce6bef-d5b0-4863-b199-8ea8c7fb117b=")
        .endsWith("85440778-460a-41ac-aa2e-ac3ee41696bf=");
  }

  private static List<JsonNode> readAllColumns(String name) throws Exception {
    Path file = SAMPLES.resolve(name);
    String[] columns;
    try (DecoderFactory decoders = new DecoderFactory(InputSettings.DEFAULTS, Inputs.SPLIT_BYTES);
        FileDecoder decoder =
            decoders.openDecoder(
                new LocalFile(file, Files.size(file), Files.getLastModifiedTime(file), null))) {
      columns = decoder.getHeader().getColumnNames().toArray(String[]::new);
    }
    List<JsonNode> objects = new ArrayList<>();
    for (Row row :
        readRows(openSource(file, selectColumns(columns[0], columns), Inputs.SPLIT_BYTES))) {
      objects.add(MAPPER.readTree(row.value()));
    }
    return objects;
  }
}

package io.flipstore.input.avro;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.BinaryData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroDecoderTest {
  private static final Schema SCHEMA =
      new Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "Row", "fields": [
                {"name": "id", "type": "long"},
                {"name": "text", "type": "string", "default": "é"},
                {"name": "none", "type": ["null", "int"], "default": null},
                {"name": "bytes", "type": "bytes", "default": "ÿ"},
                {"name": "day", "type": {"type": "int", "logicalType": "date"}, "default": 1},
                {"name": "price", "default": "{",
                 "type": {"type": "bytes", "logicalType": "decimal", "precision": 4, "scale": 2}},
                {"name": "map", "default": {"b": [0.5], "a": []},
                 "type": {"type": "map", "values": {"type": "array", "items": "double"}}},
                {"name": "inner", "default": {"color": "RED"},
                 "type": {"type": "record", "name": "Inner", "fields": [
                   {"name": "color", "type": {"type": "enum", "name": "C", "symbols": ["RED"]}}]}}]}
              """);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
  void readsAllTypesFromManyBlocks(String codec) throws Exception {
    String value =
        "={\"text\":\"é\",\"none\":null,\"bytes\":\"/w==\",\"day\":\"1970-01-02\",\"price\":1.23,"
            + "\"map\":{\"a\":[],\"b\":[0.5]},\"inner\":{\"color\":\"RED\"}}";
    assertThat(readPairs(writeFile(codec), selectColumns("id")))
        .isEqualTo(
            IntStream.range(0, 200).mapToObj(row -> (Long.MIN_VALUE + row) + value).toList());
  }

  @Test
  void readsDecimalWithoutBytesAsZero() throws Exception {
    Path file = directory.resolve("zero.avro");
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.create(SCHEMA, file.toFile());
      writer.append(
          new GenericRecordBuilder(SCHEMA)
              .set("id", 1L)
              .set("price", ByteBuffer.allocate(0))
              .build());
    }

    assertThat(readPairs(file, selectColumns("id", "price"))).containsExactly("1=0.00");
  }

  @Test
  void refusesTruncatedFileAndDamagedSyncMarker() throws Exception {
    Path file = writeFile("null");
    byte[] bytes = Files.readAllBytes(file);
    for (int missingBytes : new int[] {1, 16, 30}) {
      assertRefused(
          Files.write(file, Arrays.copyOf(bytes, bytes.length - missingBytes)),
          selectColumns("id"),
          "truncated");
    }
    bytes[bytes.length - 1] ^= 1;
    assertRefused(Files.write(file, bytes), selectColumns("id"), "Invalid sync");
  }

  @Test
  void refusesZeroFilledTail() throws Exception {
    Path file = writeFile("null");
    // An empty block has two zero varints and a 16-byte marker.
    Files.write(file, new byte[18 * 100], StandardOpenOption.APPEND);
    assertRefused(file, selectColumns("id"), "zero bytes");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_100, 500_000})
  void refusesDeeplyNestedValue(int depth) throws Exception {
    byte[] row = new byte[depth];
    Arrays.fill(row, 0, depth - 1, (byte) 2);
    assertRefused(
        writeRow(
            "deep",
            "{'type':'record','name':'Node','fields':[{'name':'next','type':['null','Node']}]}",
            Map.of(),
            row),
        "nested too deeply");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'long' | 'double' | integer | floating_point
          'string' | 'bytes' | string | binary
          'int' | {'type':'int','logicalType':'date'} | integer | date
          {'type':'array','items':'int'} | {'type':'array','items':'string'} | list<integer> | list<string>
          """)
  void refusesFilesWhoseTypesDiffer(
      String firstType, String secondType, String firstName, String secondName) throws Exception {
    Path first = writeRow("a", firstType, Map.of(), new byte[2]);
    Path second =
        writeRow("b", secondType, Map.of(), new byte[secondType.equals("'double'") ? 9 : 2]);
    assertRefused(
        directory, "Column 'value'", firstName + " in " + first, secondName + " in " + second);
  }

  @Test
  void refusesDeeplyNestedSchema() throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(DataFileConstants.MAGIC);
    bytes.write(encodeLongs(1));
    for (String text : List.of(DataFileConstants.SCHEMA, "[".repeat(5_000) + "]".repeat(5_000))) {
      bytes.write(encodeLongs(text.length()));
      bytes.write(text.getBytes(UTF_8));
    }
    bytes.write(new byte[1 + DataFileConstants.SYNC_SIZE]);
    assertRefused(
        Files.write(directory.resolve("deep.avro"), bytes.toByteArray()),
        "schema",
        "nested too deeply");
  }

  @Test
  void acceptsFilesWhoseTypesHaveOneStoredForm() throws Exception {
    writeRow("a", "'int'", Map.of(), encodeLongs(1, 7));
    writeRow("b", "['null','long']", Map.of(), encodeLongs(2, 1, 8));
    writeRow("c", "'null'", Map.of(), encodeLongs(3));
    assertThat(readPairs(directory)).containsExactly("1=7", "2=8", "3=");
  }

  @Test
  void rebasesLegacyCalendarByFileMetadata() throws Exception {
    String date = "{'type':'int','logicalType':'date'}";
    Map<String, String> spark2 = Map.of("org.apache.spark.version", "2.4.8");
    byte[] row = encodeLongs(1, -719_164);
    assertThat(readPairs(writeRow("a", date, spark2, row))).containsExactly("1=0001-01-01");
    assertThat(readPairs(writeRow("a", date, Map.of("writer.proleptic", "false"), row)))
        .containsExactly("1=0001-01-01");
    assertThat(readPairs(writeRow("a", date, Map.of("org.apache.spark.version", "3.5.0"), row)))
        .containsExactly("1=0000-12-30");
    assertRefused(
        writeRow(
            "a",
            "{'type':'long','logicalType':'timestamp-millis'}",
            spark2,
            encodeLongs(1, -30_000_000_000_000L)),
        "legacy calendar",
        "time zone");
  }

  private static byte[] encodeLongs(long... values) {
    byte[] bytes = new byte[10 * values.length];
    int length = 0;
    for (long value : values) {
      length += BinaryData.encodeLong(value, bytes, length);
    }
    return Arrays.copyOf(bytes, length);
  }

  private Path writeRow(
      String name, String valueType, Map<String, String> metadata, byte[] encodedRow)
      throws IOException {
    String schema =
        "{'type':'record','name':'Row','fields':[{'name':'key','type':'long'},{'name':'value','type':"
            + valueType
            + "}]}";
    Path file = directory.resolve(name + ".avro");
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      metadata.forEach(writer::setMeta);
      writer.create(new Schema.Parser().parse(schema.replace('\'', '"')), file.toFile());
      writer.appendEncoded(ByteBuffer.wrap(encodedRow));
    }
    return file;
  }

  private Path writeFile(String codec) throws IOException {
    Path file = directory.resolve("input.avro");
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer
          .setCodec(CodecFactory.fromString(codec))
          .setSyncInterval(200)
          .create(SCHEMA, file.toFile());
      for (int row = 0; row < 200; row++) {
        writer.append(new GenericRecordBuilder(SCHEMA).set("id", Long.MIN_VALUE + row).build());
      }
    }
    return file;
  }
}

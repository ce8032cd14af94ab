package io.flipstore.input;

import static io.flipstore.input.Inputs.assertRefused;
import static io.flipstore.input.Inputs.readPairs;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void readsAllTypesFromManyBlocks(String codec) throws Exception {
    String value =
        "={\"text\":\"é\",\"none\":null,\"bytes\":\"/w==\",\"day\":\"1970-01-02\",\"price\":1.23,"
            + "\"map\":{\"a\":[],\"b\":[0.5]},\"inner\":{\"color\":\"RED\"}}";
    assertThat(readPairs(writeFile(codec)))
        .isEqualTo(
            IntStream.range(0, 200).mapToObj(row -> (Long.MIN_VALUE + row) + value).toList());
  }

  @Test
  void refusesTruncatedFileAndDamagedSyncMarker() throws Exception {
    Path file = writeFile("null");
    byte[] bytes = Files.readAllBytes(file);
    for (int missingBytes : new int[] {1, 16, 30}) {
      assertRefused(
          Files.write(file, Arrays.copyOf(bytes, bytes.length - missingBytes)), "truncated");
    }
    bytes[bytes.length - 1] ^= 1;
    assertRefused(Files.write(file, bytes), "Invalid sync");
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

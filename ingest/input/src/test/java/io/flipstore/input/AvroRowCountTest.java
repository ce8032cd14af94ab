package io.flipstore.input;

import static io.flipstore.input.Inputs.assertRefused;
import static io.flipstore.input.Inputs.readPairs;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroRowCountTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 16, 49})
  void refusesLastBlockWhoseRowCountContradictsItsSize(int damagedCount, @TempDir Path directory)
      throws Exception {
    Schema schema = SchemaBuilder.record("row").fields().requiredString("key").endRecord();
    Path file = directory.resolve("a.avro");
    long blockOffset = 0;
    try (DataFileWriter<GenericRecord> writer =
        new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      writer.create(schema, file.toFile());
      for (int row = 0; row < 96; row++) {
        blockOffset = row == 48 ? writer.sync() : blockOffset;
        writer.append(new GenericRecordBuilder(schema).set("key", "k" + row).build());
      }
    }
    assertThat(readPairs(file)).hasSize(96);
    byte[] content = Files.readAllBytes(file);
    content[(int) blockOffset] = (byte) (2 * damagedCount); // A zigzag varint.

    assertRefused(Files.write(file, content), "cannot read the file");
  }
}

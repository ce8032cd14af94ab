package io.flipstore.input.avro;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroRowCountTest {
  @Test
  void readsRowsAfterEmptyBlocks(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("a.avro");
    int blockOffset = writeTwoBlocks(file);
    byte[] content = Files.readAllBytes(file);
    try (OutputStream output = Files.newOutputStream(file)) {
      output.write(content, 0, blockOffset);
      for (int block = 0; block < 2; block++) {
        output.write(new byte[2]);
        output.write(
            content, blockOffset - DataFileConstants.SYNC_SIZE, DataFileConstants.SYNC_SIZE);
      }
      output.write(content, blockOffset, content.length - blockOffset);
    }

    assertThat(readPairs(file)).hasSize(96);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 16, 49})
  void refusesLastBlockWhoseRowCountContradictsItsSize(int damagedCount, @TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("a.avro");
    int blockOffset = writeTwoBlocks(file);

    assertThat(readPairs(file)).hasSize(96);
    byte[] content = Files.readAllBytes(file);
    content[blockOffset] = (byte) (2 * damagedCount); // A zigzag varint.

    assertRefused(Files.write(file, content), "cannot read the file");
  }

  /** Writes two blocks of 48 rows, and returns the offset of the second. */
  private static int writeTwoBlocks(Path file) throws IOException {
    Schema schema = SchemaBuilder.record("row").fields().requiredString("key").endRecord();
    long blockOffset = 0;
    try (DataFileWriter<GenericRecord> writer =
        new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      writer.create(schema, file.toFile());
      for (int row = 0; row < 96; row++) {
        blockOffset = row == 48 ? writer.sync() : blockOffset;
        writer.append(new GenericRecordBuilder(schema).set("key", "k" + row).build());
      }
    }
    return (int) blockOffset;
  }
}

package io.flipstore.format;

import static io.flipstore.format.InMemoryPartition.SPEC;
import static io.flipstore.format.TestRecords.generateBytes;
import static io.flipstore.format.TestRecords.generateRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionWriterTest {
  private static final byte[] EMPTY = new byte[0];

  @TempDir Path directory;
  private final DuplicateReport duplicates = new DuplicateReport();

  @Test
  void emptyPartitionIsAValidFileWithoutTheEmptyKey() throws IOException {
    InMemoryPartition partition = InMemoryPartition.of(List.of());

    partition.openReader().verifyFile(partition.createManifest());
    assertThat(partition.openReader().get(EMPTY)).isNull();
  }

  @Test
  void storesTheLargestRecordAndLeavesNoTemporaryFile() throws IOException {
    HashedRecord record =
        generateRecords(
                1,
                random -> generateBytes(random, Limits.MAX_KEY_BYTES),
                random -> generateBytes(random, Limits.MAX_VALUE_BYTES))
            .get(0);
    Path path = directory.resolve("partition");
    PartitionFiles.writeHashedRecords(path, SPEC, List.of(record), ValueDictionary.NONE);

    try (PartitionReader reader = PartitionReader.open(path, SPEC.buildId(), 0)) {
      assertThat(reader.get(record.getKey())).isEqualTo(record.getValue());
    }
    assertThat(directory).isDirectoryNotContaining(file -> !file.equals(path));
  }

  @Test
  void identicalDuplicatesDoNotChangeTheFile() throws IOException {
    List<HashedRecord> records = TestRecords.generateRecordsOfEveryKind();
    List<HashedRecord> repeated = new ArrayList<>(records);
    repeated.addAll(records);

    assertThat(InMemoryPartition.of(repeated).bytes).isEqualTo(InMemoryPartition.of(records).bytes);
  }

  @Test
  void countsEachConflictingKeyOnceAndEscapesControlCharacters() throws IOException {
    try (PartitionWriter writer = createWriter(SPEC)) {
      for (String key : List.of("\u001B[2J", "caf\u00e9")) {
        for (String value : List.of("a", "a", "b", "a", "")) {
          writer.add(1, key.getBytes(UTF_8), value.getBytes(UTF_8));
        }
      }
    }

    assertThat(duplicates.getConflictCount()).isEqualTo(2);
    assertThat(duplicates.describeConflicts())
        .contains(Sha256.hashBytes(duplicates.getExampleKeys().get(0)).toString())
        .doesNotContain("1b5b324a", "\u001b", "caf\u00e9");
  }

  @Test
  void refusesInvalidRecords() throws IOException {
    try (PartitionWriter writer = createWriter(new PartitionSpec(SPEC.buildId(), 0, 0, 2))) {
      writer.add(5, new byte[] {-1}, EMPTY);

      assertThatThrownBy(() -> writer.add(4, EMPTY, EMPTY)).hasMessageContaining("out of order");
      assertThatThrownBy(() -> writer.add(5, new byte[] {1}, EMPTY))
          .hasMessageContaining("out of order");
      assertThatThrownBy(() -> writer.add(-1, EMPTY, EMPTY))
          .hasMessageContaining("outside partition 0 of 2");
      assertThatThrownBy(() -> writer.add(6, new byte[4097], EMPTY))
          .hasMessage("Key length is 4097 bytes, expected at most 4096");
      assertThatThrownBy(() -> writer.add(6, EMPTY, new byte[Limits.MAX_VALUE_BYTES + 1]))
          .hasMessage("Value length is 16777217 bytes, expected at most 16777216");
    }
  }

  /** Stored builds outlive releases. If this fails, check that old files are still readable. */
  @Test
  void outputOfFormatOneIsStable() throws IOException {
    assertThat(InMemoryPartition.of(TestRecords.generateRecordsOfEveryKind()).info.crc32c())
        .isEqualTo(0xB45B52D4);
  }

  private PartitionWriter createWriter(PartitionSpec spec) {
    return new PartitionWriter(directory.resolve("partition"), spec, duplicates);
  }
}

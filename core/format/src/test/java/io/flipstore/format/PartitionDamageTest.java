package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static io.flipstore.format.InMemoryPartition.SPEC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {1, 2})
class PartitionDamageTest {
  private final List<HashedRecord> records;
  private final InMemoryPartition intact;

  PartitionDamageTest(int formatVersion) throws IOException {
    records =
        formatVersion == 1
            ? TestRecords.generateRecordsOfEveryKind()
            : TestRecords.generateCompressibleRecordsOfEveryKind();
    intact =
        InMemoryPartition.of(
            SPEC,
            records,
            formatVersion == 1 ? ValueDictionary.NONE : TestRecords.trainDictionary());
  }

  @Test
  void damageToAnyByteFailsSomeLookupAndChangesNoAnswer() throws IOException {
    Manifest manifest = intact.createManifest();
    readAllRecords(intact);
    intact.openReader().verifyFile(manifest);
    assertThat(intact.loadIndex().getBlockBytes()).isEqualTo(2 * BLOCK_BYTES);
    assertThat(intact.loadIndex().getOutOfLineBytes()).isPositive();

    for (int offset = 0; offset < intact.bytes.length; offset++) {
      InMemoryPartition damaged = intact.withBytes(intact.bytes.clone());
      damaged.bytes[offset] ^= (byte) (1 << (offset % 8));
      String message = "offset " + offset;
      assertThrows(CorruptFileException.class, () -> readAllRecords(damaged), message);
      assertThrows(
          CorruptFileException.class, () -> damaged.openReader().verifyFile(manifest), message);
    }
  }

  @Test
  void anyOtherLengthFailsToLoad() {
    for (int length = 0; length <= intact.bytes.length + BLOCK_BYTES; length += 512) {
      if (length != intact.bytes.length) {
        assertThrows(
            CorruptFileException.class,
            intact.withBytes(Arrays.copyOf(intact.bytes, length))::loadIndex);
      }
    }
  }

  @Test
  void misplacedBlockIsAnError() {
    assertFirstBlockIsRejected(intact.bytes, BLOCK_BYTES);
  }

  @Test
  void zeroedBlockIsAnError() {
    assertFirstBlockIsRejected(new byte[BLOCK_BYTES], 0);
  }

  @Test
  void blockOfAnotherBuildIsAnError() throws IOException {
    PartitionSpec spec = new PartitionSpec(new BuildId(99), SPEC.hashSeed(), 0, 1);
    assertFirstBlockIsRejected(InMemoryPartition.of(spec, records).bytes, 0);
  }

  @Test
  void blockOfAnotherPartitionIsAnError() throws IOException {
    PartitionSpec spec = new PartitionSpec(SPEC.buildId(), SPEC.hashSeed(), 1, 2);
    assertFirstBlockIsRejected(InMemoryPartition.of(spec, List.of()).bytes, 0);
  }

  @Test
  void fileOfAnotherBuildOrPartitionFailsToLoad() {
    assertThatThrownBy(
            () -> PartitionIndex.load(intact, intact.bytes.length, "f", new BuildId(1), 0))
        .hasMessage("Corrupt file f: build id is 0000000000001234, expected 0000000000000001");
    assertThatThrownBy(
            () -> PartitionIndex.load(intact, intact.bytes.length, "f", SPEC.buildId(), 3))
        .hasMessage("Corrupt file f: partition is 0, expected 3");
  }

  @Test
  void otherFormatVersionsAreNotReportedAsDamage() {
    assertVersionIsRejected(0, "too old: version is 0, expected 1 to 2");
    assertVersionIsRejected(3, "too new: version is 3, expected 1 to 2");
  }

  private void assertVersionIsRejected(int version, String message) {
    intact.bytes[intact.bytes.length - Footer.BYTES + Long.BYTES] = (byte) version;
    PartitionFuzzTarget.repairFooterChecksum(intact.bytes);
    assertThatThrownBy(intact::loadIndex)
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining(message);
  }

  private void assertFirstBlockIsRejected(byte[] replacement, int offset) {
    System.arraycopy(replacement, offset, intact.bytes, 0, BLOCK_BYTES);
    assertThatThrownBy(() -> readAllRecords(intact))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("checksum of block 0");
  }

  private void readAllRecords(InMemoryPartition partition) throws IOException {
    PartitionReader reader = partition.openReader();
    for (HashedRecord record : records) {
      assertArrayEquals(record.getValue(), reader.get(record.getKey()));
    }
  }
}

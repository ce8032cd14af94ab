package io.flipstore.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildIdentityTest {
  private static final BuildId BUILD_ID = new BuildId(1);

  @TempDir Path directory;

  @Test
  void verificationDetectsOtherValuesOfEqualLength() throws IOException {
    Manifest expected = writeBuild(generateRecords(1), 7, 1);
    Manifest actual = writeBuild(generateRecords(2), 7, 1);

    assertThat(actual.partitions().get(0).crc32c())
        .isEqualTo(expected.partitions().get(0).crc32c());
    try (PartitionReader reader = PartitionReader.open(directory.resolve("0"), BUILD_ID, 0)) {
      reader.verifyFile(actual);
      assertThatThrownBy(() -> reader.verifyFile(expected))
          .isInstanceOf(CorruptFileException.class)
          .hasMessageContaining("SHA-256");
    }
  }

  @Test
  void contentDigestDependsOnlyOnTheSetOfRecords() throws IOException {
    List<Map.Entry<byte[], byte[]>> records = generateRecords(1);
    OptionalLong expected = writeBuild(records, 7, 1).getContentDigest();

    records.add(records.get(0));
    assertThat(writeBuild(records, 8, 5).getContentDigest()).isPresent().isEqualTo(expected);
    records.get(1).getValue()[0]++;
    assertThat(writeBuild(records, 7, 1).getContentDigest()).isNotEqualTo(expected);
  }

  @Test
  void contentDigestDependsOnTheKeyLength() throws IOException {
    assertThat(
            writeBuild(List.of(Map.entry(new byte[] {1}, new byte[] {2, 3})), 7, 1)
                .getContentDigest())
        .isNotEqualTo(
            writeBuild(List.of(Map.entry(new byte[] {1, 2}, new byte[] {3})), 7, 1)
                .getContentDigest());
  }

  @Test
  void entryWithoutSha256IsVerifiedByCrc32c() throws IOException {
    PartitionInfo info = writeBuild(generateRecords(1), 7, 1).partitions().get(0);
    PartitionInfo released =
        new PartitionInfo(info.sizeBytes(), info.recordCount(), info.rawBytes(), info.crc32c());
    byte[] content = Files.readAllBytes(directory.resolve("0"));

    FileVerifier intact = new FileVerifier(released);
    intact.addBytes(ByteBuffer.wrap(content));
    intact.verifyFile("file");
    content[100]++;
    FileVerifier damaged = new FileVerifier(released);
    damaged.addBytes(ByteBuffer.wrap(content));
    assertThatThrownBy(() -> damaged.verifyFile("file")).isInstanceOf(CorruptFileException.class);
  }

  private static List<Map.Entry<byte[], byte[]>> generateRecords(long valueSeed) {
    Random keys = new Random(0);
    Random values = new Random(valueSeed);
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      Map.Entry<byte[], byte[]> record = Map.entry(new byte[16], new byte[34]);
      keys.nextBytes(record.getKey());
      values.nextBytes(record.getValue());
      records.add(record);
    }
    return records;
  }

  private Manifest writeBuild(
      List<Map.Entry<byte[], byte[]>> records, long hashSeed, int partitionCount)
      throws IOException {
    List<PartitionInfo> partitions = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      PartitionSpec spec = new PartitionSpec(BUILD_ID, hashSeed, partition, partitionCount);
      partitions.add(PartitionFiles.write(directory.resolve("" + partition), spec, records));
    }
    return new Manifest(
        Manifest.FORMAT_VERSION,
        "table",
        BUILD_ID,
        hashSeed,
        Instant.EPOCH,
        "key",
        List.of("value"),
        partitions);
  }
}

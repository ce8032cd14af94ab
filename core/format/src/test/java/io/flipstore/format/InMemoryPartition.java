package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** The bytes of a partition file, behind a reader that counts reads and requires alignment. */
final class InMemoryPartition implements PositionalReader {
  static final PartitionSpec SPEC = new PartitionSpec(new BuildId(0x1234), 7, 0, 1);
  static final KeyHasher HASHER = new KeyHasher(SPEC.hashSeed());

  final PartitionSpec spec;
  final PartitionInfo info;
  final byte[] bytes;
  int readCount;
  long readBytes;

  InMemoryPartition(PartitionSpec spec, PartitionInfo info, byte[] bytes) {
    this.spec = spec;
    this.info = info;
    this.bytes = bytes;
  }

  static InMemoryPartition of(List<HashedRecord> records) throws IOException {
    return of(SPEC, records);
  }

  static InMemoryPartition of(PartitionSpec spec, List<HashedRecord> records) throws IOException {
    return of(spec, records, ValueDictionary.NONE);
  }

  static InMemoryPartition of(
      PartitionSpec spec, List<HashedRecord> records, ValueDictionary dictionary)
      throws IOException {
    Path path = Files.createTempFile("partition", ".test");
    try {
      PartitionInfo info = PartitionFiles.writeHashedRecords(path, spec, records, dictionary);
      return new InMemoryPartition(spec, info, Files.readAllBytes(path));
    } finally {
      Files.delete(path);
    }
  }

  static HashedRecord createRecord(byte[] key, byte[] value) {
    return new HashedRecord(HASHER.hashKey(key), key, value);
  }

  InMemoryPartition withBytes(byte[] newBytes) {
    return new InMemoryPartition(spec, info, newBytes);
  }

  PartitionIndex loadIndex() throws IOException {
    return PartitionIndex.load(this, bytes.length, "test-file", spec.buildId(), spec.partition());
  }

  PartitionReader openReader() throws IOException {
    return new PartitionReader(this, loadIndex());
  }

  Manifest createManifest() throws IOException {
    return new Manifest(
        loadIndex().getDictionary().getFormatVersion(),
        "table",
        spec.buildId(),
        spec.hashSeed(),
        Instant.EPOCH,
        "key",
        List.of("value"),
        List.of(info));
  }

  @Override
  public void readFully(long offset, ByteBuffer destination) {
    int length = destination.remaining();
    if ((offset | length) % PartitionIndex.ALIGNMENT_BYTES != 0) {
      throw new AssertionError("Unaligned read of " + length + " bytes at offset " + offset);
    }
    readCount++;
    readBytes += length;
    destination.put(bytes, Math.toIntExact(offset), length);
  }
}

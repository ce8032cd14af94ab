package io.flipstore.format;

import static io.flipstore.format.InMemoryPartition.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargePartitionTest {
  private static final long FOUR_GIB = 1L << 32;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1016, 1 << 20})
  void readsBlocksAndExtentsPastFourGibibytes(int valueLength) throws IOException {
    byte[] record = TestRecords.generateBytes(new SplittableRandom(1), Integer.BYTES + valueLength);
    int recordCount = (int) (FOUR_GIB / record.length) + 10;
    long hashStep = Long.divideUnsigned(-1, recordCount);
    Path path = directory.resolve("partition");
    ChannelOpener opener = (file, options) -> new SparseChannel(FileChannel.open(file, options));
    try (PartitionWriter writer = new PartitionWriter(path, SPEC, new DuplicateReport(), opener)) {
      for (int index = 0; index < recordCount; index++) {
        ByteBuffer.wrap(record).putInt(index).putInt(~index);
        writer.add(index * hashStep, record, 0, Integer.BYTES, valueLength);
      }
      assertThat(writer.finish().sizeBytes()).isGreaterThan(FOUR_GIB).isEqualTo(Files.size(path));
    }

    try (PartitionReader reader = PartitionReader.open(path, SPEC.buildId(), 0)) {
      for (int index = recordCount - 5; index < recordCount; index++) {
        byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
        byte[] value = reader.get(key, index * hashStep);
        assertThat(value).hasSize(valueLength);
        assertThat(ByteBuffer.wrap(value).getInt()).isEqualTo(~index);
      }
    }
  }

  /** Leaves a hole from the first write to 4 GiB, so that the test needs little disk space. */
  private record SparseChannel(FileChannel file) implements SeekableByteChannel {
    @Override
    public int write(ByteBuffer source) throws IOException {
      return isInHole(source) ? skipBytes(source) : file.write(source);
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
      return isInHole(destination) ? skipBytes(destination) : file.read(destination);
    }

    @Override
    public long position() throws IOException {
      return file.position();
    }

    @Override
    public SeekableByteChannel position(long position) throws IOException {
      return file.position(position);
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public SeekableByteChannel truncate(long size) throws IOException {
      return file.truncate(size);
    }

    @Override
    public boolean isOpen() {
      return file.isOpen();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private boolean isInHole(ByteBuffer buffer) throws IOException {
      return file.position() > 0 && file.position() + buffer.remaining() <= FOUR_GIB;
    }

    private int skipBytes(ByteBuffer buffer) throws IOException {
      int count = buffer.remaining();
      buffer.position(buffer.limit());
      file.position(file.position() + count);
      return count;
    }
  }
}

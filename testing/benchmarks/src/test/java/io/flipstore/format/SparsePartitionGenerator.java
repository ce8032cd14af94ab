package io.flipstore.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * Writes sparse files that have the index of a 488 MB partition and no blocks. A server loads them
 * like real ones, which shows its start-up time and memory with terabytes of data.
 *
 * <p>Arguments: TABLE_DIRECTORY PARTITION_COUNT
 */
public final class SparsePartitionGenerator {
  private static final int BLOCK_COUNT = 119_209;

  private SparsePartitionGenerator() {}

  public static void main(String[] arguments) throws IOException {
    BuildId buildId = BuildId.createRandom();
    Path directory = Files.createDirectories(Path.of(arguments[0], buildId.toString()));
    int partitionCount = Integer.parseInt(arguments[1]);
    long indexOffset = (long) BLOCK_COUNT * BlockLayout.BLOCK_BYTES;
    ByteBuffer index =
        PartitionIndex.encodeSection(
            new Encoding(Alphabet.EMPTY, Alphabet.EMPTY, 1, ValueDictionary.NONE),
            EliasFanoSequence.of(
                IntStream.range(0, BLOCK_COUNT).map(block -> block * 257).toArray()),
            indexOffset);
    int checksum = new Checksummer().checksumRange(index, 0, index.capacity());
    for (int partition = 0; partition < partitionCount; partition++) {
      Footer footer =
          new Footer(
              Manifest.FORMAT_VERSION,
              new PartitionSpec(buildId, 0, partition, partitionCount),
              0,
              BLOCK_COUNT,
              indexOffset,
              checksum);
      try (FileChannel file =
          FileChannel.open(
              directory.resolve("%05d.partition".formatted(partition)), CREATE_NEW, WRITE)) {
        file.position(indexOffset).write(new ByteBuffer[] {index.clear(), footer.toBuffer()});
      }
    }
  }
}

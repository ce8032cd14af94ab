package io.flipstore.storage.benchmarks;

import io.flipstore.storage.PartitionReader;
import io.flipstore.storage.PositionalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.util.BitSet;

/** Direct disk reads behind a Bloom filter. Arguments: PRESENT_FRACTION FILTER_BITS_PER_KEY... */
public final class FilterExperiment implements PositionalReader {
  private static final int LOOKUP_COUNT = 10_000;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20).alignedSlice(4096);
  private final FileChannel channel;
  private final BitSet filter = new BitSet();
  private final long bitCount;
  private final int probeCount;
  private int readCount;

  private FilterExperiment(SamplePartition partition, FileChannel channel, double bitsPerKey) {
    this.channel = channel;
    bitCount = (long) (bitsPerKey * partition.records().size());
    probeCount = (int) Math.ceil(bitsPerKey * Math.log(2));
    for (var record : partition.records()) {
      long hash = SamplePartition.HASHER.hashKey(record.getKey());
      for (int probe = 0; probe < probeCount; probe++) {
        filter.set(getBitIndex(hash, probe));
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (SamplePartition partition = SamplePartition.create("BINARY");
        FileChannel channel =
            FileChannel.open(
                partition.path(),
                (OpenOption)
                    Class.forName("com.sun.nio.file.ExtendedOpenOption")
                        .getField("DIRECT")
                        .get(null))) {
      channel.force(true);
      for (int index = 1; index < arguments.length; index++) {
        FilterExperiment experiment =
            new FilterExperiment(partition, channel, Double.parseDouble(arguments[index]));
        PartitionReader reader = new PartitionReader(experiment, partition.index());
        String latency =
            FormatBenchmark.timeLookups(
                partition,
                key -> experiment.mayContain(key) ? reader.get(key) : null,
                LOOKUP_COUNT,
                Double.parseDouble(arguments[0]));
        System.out.printf(
            "filter %s/%s: %.2f reads, %s%n",
            arguments[0], arguments[index], experiment.readCount / (2.0 * LOOKUP_COUNT), latency);
      }
    }
  }

  @Override
  public void readFully(long offset, ByteBuffer destination) throws IOException {
    readCount++;
    channel.read(buffer.clear().limit(destination.remaining()), offset);
    destination.put(buffer.flip());
  }

  private boolean mayContain(byte[] key) {
    long hash = SamplePartition.HASHER.hashKey(key);
    for (int probe = 0; probe < probeCount; probe++) {
      if (!filter.get(getBitIndex(hash, probe))) {
        return false;
      }
    }
    return true;
  }

  private int getBitIndex(long hash, int probe) {
    return (int) ((((hash + probe * (hash >>> 32)) & 0xFFFF_FFFFL) * bitCount) >>> 32);
  }
}

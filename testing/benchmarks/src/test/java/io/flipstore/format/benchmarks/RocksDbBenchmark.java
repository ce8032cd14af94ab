package io.flipstore.format.benchmarks;

import io.flipstore.input.RecordSink;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The peer of {@link BuildBenchmark}: sorts the same records in memory, on one thread, and writes
 * them with SstFileWriter, uncompressed. Arguments: RECORD_COUNT FILTER_BITS_PER_KEY.
 */
public final class RocksDbBenchmark {
  private static final int KEY_BYTES = 16;
  private static final int RECORD_BYTES = 50;
  private static final long INDEX_MASK = (1 << 26) - 1;

  private final ByteBuffer records;

  /** A key prefix above a record index, so that a primitive sort does nearly all the work. */
  private final long[] entries;

  private RocksDbBenchmark(RandomRecordSource source) throws IOException {
    records = ByteBuffer.allocate(Math.toIntExact(source.recordCount() * RECORD_BYTES));
    entries = new long[(int) source.recordCount()];
    RecordSink sink =
        (key, keyOffset, keyLength, value, valueOffset, valueLength, _) ->
            records.put(key, keyOffset, keyLength).put(value, valueOffset, valueLength);
    try (SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(sink)) {}
    }
    for (int index = 0; index < entries.length; index++) {
      entries[index] =
          ((records.getLong(index * RECORD_BYTES) ^ Long.MIN_VALUE) & ~INDEX_MASK) | index;
    }
  }

  public static void main(String[] arguments) throws Exception {
    RandomRecordSource source = new RandomRecordSource(Long.parseLong(arguments[0]));
    int filterBits = Integer.parseInt(arguments[1]);
    RocksDB.loadLibrary();
    Path path = Files.createTempFile("benchmark", ".sst");
    try {
      BuildTimer.timeBuild(
          "RocksDB, filter " + filterBits,
          source,
          () -> {
            RocksDbBenchmark benchmark = new RocksDbBenchmark(source);
            benchmark.sortEntries();
            return benchmark.writeFile(path, filterBits);
          });
    } finally {
      Files.delete(path);
    }
  }

  private void sortEntries() {
    Arrays.sort(entries);
    for (int end = 1; end < entries.length; end++) {
      long entry = entries[end];
      int index = end;
      for (; index > 0 && isMisorderedTie(entries[index - 1], entry); index--) {
        entries[index] = entries[index - 1];
      }
      entries[index] = entry;
    }
  }

  private boolean isMisorderedTie(long firstEntry, long secondEntry) {
    int first = getOffset(firstEntry);
    int second = getOffset(secondEntry);
    byte[] bytes = records.array();
    return ((firstEntry ^ secondEntry) & ~INDEX_MASK) == 0
        && Arrays.compareUnsigned(
                bytes, first, first + KEY_BYTES, bytes, second, second + KEY_BYTES)
            > 0;
  }

  private long writeFile(Path path, int filterBits) throws RocksDBException {
    ByteBuffer key = ByteBuffer.allocateDirect(KEY_BYTES);
    ByteBuffer value = ByteBuffer.allocateDirect(RECORD_BYTES - KEY_BYTES);
    try (BloomFilter filter = new BloomFilter(filterBits);
        Options options = new Options();
        EnvOptions environment = new EnvOptions();
        SstFileWriter writer =
            new SstFileWriter(
                environment,
                options
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter)))) {
      writer.open(path.toString());
      for (long entry : entries) {
        key.clear().put(0, records.array(), getOffset(entry), KEY_BYTES);
        value.clear().put(0, records.array(), getOffset(entry) + KEY_BYTES, value.capacity());
        writer.put(key, value);
      }
      writer.finish();
      return writer.fileSize();
    }
  }

  private static int getOffset(long entry) {
    return (int) (entry & INDEX_MASK) * RECORD_BYTES;
  }
}

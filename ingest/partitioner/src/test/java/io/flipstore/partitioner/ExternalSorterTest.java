package io.flipstore.partitioner;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ExternalSorterTest {
  private record Row(long hash, int key) {}

  /** Each mask forces collisions in other bits of the hash. */
  @Provide
  Arbitrary<Long> provideHashMasks() {
    return Arbitraries.of(-1L, 0L, 0xFFL, 0x7FFF_FFFFL, 0xF000_0000_0000_0003L, Long.MIN_VALUE);
  }

  @Property(tries = 400)
  void matchesComparisonSortForAnyMemoryAndRangeBoundary(
      @ForAll long seed,
      @ForAll("provideHashMasks") long hashMask,
      @ForAll @IntRange(min = 8, max = 18) int memoryExponent,
      @ForAll @IntRange(max = 3000) int recordCount)
      throws IOException {
    KeyHasher hasher = new KeyHasher(seed);
    HashFunction hashFunction =
        (key, offset, length) -> hasher.hashKey(key, offset, length) & hashMask;
    SplittableRandom random = new SplittableRandom(seed);
    TreeSet<Row> expected =
        new TreeSet<>(
            Comparator.comparing(Row::hash, Long::compareUnsigned).thenComparingInt(Row::key));
    List<Row> actual = new ArrayList<>();
    SpillRecord.Consumer collector =
        (data, offset) -> {
          int key = ByteBuffer.wrap(data).getInt(offset + SpillRecord.HEADER_BYTES);
          Row row = new Row(SpillRecord.hashKey(hashFunction, data, offset), key);
          if (actual.isEmpty() || !actual.get(actual.size() - 1).equals(row)) {
            actual.add(row);
          }
        };

    try (var directory = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
        BucketSet buckets = new BucketSet(HashRange.ALL, 2, directory)) {
      BucketWriter writer = new BucketWriter(buckets, hashFunction, 4096);
      for (int key : random.ints(recordCount, 0, 5000).toArray()) {
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
        long hash = hashFunction.hashKey(bytes, 0, bytes.length);
        writer.addRecord(bytes, 0, bytes.length, bytes, 0, key % 5);
        expected.add(new Row(hash, key));
      }
      writer.finish();
      ExternalSorter sorter = new ExternalSorter(hashFunction, 1L << memoryExponent, directory);
      long boundary = random.nextLong() & hashMask;
      sorter.sortRange(buckets, new HashRange(0, boundary), collector);
      sorter.sortRange(buckets, new HashRange(boundary + 1, -1), collector);
    }

    assertThat(actual).isEqualTo(List.copyOf(expected));
  }
}

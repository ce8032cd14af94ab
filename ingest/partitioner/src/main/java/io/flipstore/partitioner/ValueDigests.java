package io.flipstore.partitioner;

import io.flipstore.protocol.KeyHasher;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the first values of one partition, which hash order makes a uniform sample. Not
 * thread-safe.
 */
final class ValueDigests implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final int BUILD_SAMPLE_COUNT = 4096;

  /** In a smaller table, equal values are no sign of a broken job. */
  private static final int MIN_SAMPLE_COUNT = 100;

  private static final KeyHasher HASHER = new KeyHasher(0);

  private final long[] digests;
  private int count;

  ValueDigests(int partitionCount) {
    digests = new long[(BUILD_SAMPLE_COUNT + partitionCount - 1) / partitionCount];
  }

  boolean isFull() {
    return count == digests.length;
  }

  void offerValue(byte[] source, int offset, int length) {
    if (!isFull()) {
      digests[count++] = HASHER.hashKey(source, offset, length);
    }
  }

  /** Returns the share of the most frequent value, or null if the sample is too small. */
  static @Nullable Double computeTopRatio(List<ValueDigests> partitions) {
    Map<Long, Long> countsByDigest =
        partitions.stream()
            .flatMap(partition -> Arrays.stream(partition.digests, 0, partition.count).boxed())
            .collect(Collectors.groupingBy(digest -> digest, Collectors.counting()));
    int sampleCount = partitions.stream().mapToInt(partition -> partition.count).sum();
    return sampleCount < MIN_SAMPLE_COUNT
        ? null
        : Collections.max(countsByDigest.values()) / (double) sampleCount;
  }
}

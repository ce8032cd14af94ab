package io.flipstore.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The seeded key hash (XXH3, 64 bits). Hashes are ordered as unsigned numbers. Thread-safe. */
public final class KeyHasher {
  private final Hasher64 hasher;

  public KeyHasher(long seed) {
    hasher = Hashing.xxh3_64(seed);
  }

  public long hashKey(byte[] key) {
    return hasher.hashBytesToLong(key);
  }

  public long hashKey(byte[] buffer, int offset, int length) {
    return hasher.hashBytesToLong(buffer, offset, length);
  }

  /**
   * Returns the index of the range that holds {@code hash}, of {@code partitionCount} equal ranges.
   */
  public static int getPartition(long hash, int partitionCount) {
    return (int) (((hash >>> 32) * partitionCount) >>> 32);
  }
}

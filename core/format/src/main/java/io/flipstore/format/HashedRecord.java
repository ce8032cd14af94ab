package io.flipstore.format;

import java.util.Arrays;
import java.util.Comparator;

/** A record that owns its arrays, with its key hash. */
final class HashedRecord {
  /** The order that {@link PartitionWriter} requires. */
  static final Comparator<HashedRecord> FILE_ORDER =
      Comparator.comparing(HashedRecord::getHash, Long::compareUnsigned)
          .thenComparing(HashedRecord::getKey, Arrays::compareUnsigned);

  private final long hash;
  private final byte[] key;
  private final byte[] value;

  HashedRecord(long hash, byte[] key, byte[] value) {
    this.hash = hash;
    this.key = key;
    this.value = value;
  }

  long getHash() {
    return hash;
  }

  byte[] getKey() {
    return key;
  }

  byte[] getValue() {
    return value;
  }
}

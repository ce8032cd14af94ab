package io.flipstore.format;

import java.util.Arrays;
import java.util.Comparator;

/** A record that owns its arrays, with its key hash. */
public final class HashedRecord {
  /** The order that {@link PartitionWriter} requires. */
  public static final Comparator<HashedRecord> FILE_ORDER =
      Comparator.comparing(HashedRecord::getHash, Long::compareUnsigned)
          .thenComparing(HashedRecord::getKey, Arrays::compareUnsigned);

  private final long hash;
  private final byte[] key;
  private final byte[] value;

  public HashedRecord(long hash, byte[] key, byte[] value) {
    this.hash = hash;
    this.key = key;
    this.value = value;
  }

  public long getHash() {
    return hash;
  }

  public byte[] getKey() {
    return key;
  }

  public byte[] getValue() {
    return value;
  }
}

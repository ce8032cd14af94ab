package io.flipstore.format;

import io.flipstore.protocol.KeyHasher;

/** Sums the digests of records, as {@link Manifest#getContentDigest} does. Not thread-safe. */
public final class ContentDigest {
  private static final KeyHasher HASHER = new KeyHasher(0);

  private byte[] record = new byte[0];
  private long sum;
  private long recordCount;

  /** Returns the digest of the key and value in {@code length} bytes from {@code offset}. */
  static long digestRecord(byte[] source, int offset, int keyLength, int length) {
    // The odd factor distinguishes records that differ only in where the key ends.
    return HASHER.hashKey(source, offset, length) * (2L * keyLength + 1);
  }

  public void addRecord(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    int length = keyLength + valueLength;
    if (record.length < length) {
      record = new byte[length];
    }
    System.arraycopy(key, keyOffset, record, 0, keyLength);
    System.arraycopy(value, valueOffset, record, keyLength, valueLength);
    sum += digestRecord(record, 0, keyLength, length);
    recordCount++;
  }

  public void addRecord(HashedRecord added) {
    addRecord(
        added.getKey(), 0, added.getKey().length, added.getValue(), 0, added.getValue().length);
  }

  public long getSum() {
    return sum;
  }

  public long getRecordCount() {
    return recordCount;
  }
}

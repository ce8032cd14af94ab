package io.flipstore.spark;

import io.flipstore.input.RecordSink;
import io.flipstore.protocol.KeyHasher;
import java.io.Serializable;

/** The size of a set of records and an order-independent digest of its keys. Not thread-safe. */
final class RecordTotals implements Serializable {
  private static final long serialVersionUID = 1L;

  private long recordCount;
  private long rawBytes;
  private long keyHashSum;

  void addRecord(long keyHash, int recordBytes) {
    recordCount++;
    rawBytes += recordBytes;
    keyHashSum += keyHash;
  }

  /** Returns a sink that adds its records to these totals. */
  RecordSink createSink(long hashSeed) {
    KeyHasher hasher = new KeyHasher(hashSeed);
    return (key, keyOffset, keyLength, value, valueOffset, valueLength, line) ->
        addRecord(hasher.hashKey(key, keyOffset, keyLength), keyLength + valueLength);
  }

  void addTotals(RecordTotals other) {
    recordCount += other.recordCount;
    rawBytes += other.rawBytes;
    keyHashSum += other.keyHashSum;
  }

  long getRecordCount() {
    return recordCount;
  }

  long getRawBytes() {
    return rawBytes;
  }

  boolean hasSameKeys(RecordTotals other) {
    return recordCount == other.recordCount && keyHashSum == other.keyHashSum;
  }
}

package io.flipstore.partitioner;

import java.io.Serializable;

/** The size of a set of records and an order-independent digest of its keys. Not thread-safe. */
public final class RecordTotals implements Serializable {
  private static final long serialVersionUID = 1L;

  private long recordCount;
  private long rawBytes;
  private long keyHashSum;

  void addRecord(long keyHash, int recordBytes) {
    recordCount++;
    rawBytes += recordBytes;
    keyHashSum += keyHash;
  }

  public void addTotals(RecordTotals other) {
    recordCount += other.recordCount;
    rawBytes += other.rawBytes;
    keyHashSum += other.keyHashSum;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getRawBytes() {
    return rawBytes;
  }

  public boolean hasSameKeys(RecordTotals other) {
    return recordCount == other.recordCount && keyHashSum == other.keyHashSum;
  }
}

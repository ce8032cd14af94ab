package io.flipstore.builder;

import io.flipstore.format.HashedRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Joins the old and the new records of one hash range, both in file order. Not thread-safe. */
final class DiffMerger {
  private final BuildScanner newRecords;
  private final DiffCollector collector;
  private @Nullable HashedRecord nextNewRecord;

  DiffMerger(BuildScanner newRecords, DiffCollector collector) throws IOException {
    this.newRecords = newRecords;
    this.collector = collector;
    nextNewRecord = newRecords.readRecord();
  }

  void addOldRecord(HashedRecord oldRecord) throws IOException {
    while (nextNewRecord != null) {
      int order = HashedRecord.FILE_ORDER.compare(nextNewRecord, oldRecord);
      if (order > 0) {
        break;
      }
      collector.addNewRecord(nextNewRecord, order == 0 ? oldRecord.getValue() : null);
      nextNewRecord = newRecords.readRecord();
      if (order == 0) {
        return;
      }
    }
    collector.addRemovedRecord(oldRecord);
  }

  /** Counts the new records after the last old one. */
  void finish() throws IOException {
    for (; nextNewRecord != null; nextNewRecord = newRecords.readRecord()) {
      collector.addNewRecord(nextNewRecord, null);
    }
  }
}

package io.flipstore.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.LongAdder;

/** Counts of transfers since the process started. Thread-safe. */
final class TransferStatistics {
  final LongAdder downloadedBytes = new LongAdder();
  final LongAdder peerDownloadedBytes = new LongAdder();
  final LongAdder uploadedBytes = new LongAdder();
  final LongAdder scrubbedBytes = new LongAdder();
  final LongAdder downloadFailures = new LongAdder();
  final LongAdder damagedFiles = new LongAdder();

  private int runningDownloadCount;
  private long downloadNanos;
  private long updatedAtNanos;

  synchronized void beginDownload() {
    updateDownloadTime();
    runningDownloadCount++;
  }

  synchronized void endDownload() {
    updateDownloadTime();
    runningDownloadCount--;
  }

  /** Returns the time during which at least one download was running. */
  synchronized long getDownloadMillis() {
    updateDownloadTime();
    return NANOSECONDS.toMillis(downloadNanos);
  }

  private void updateDownloadTime() {
    long nowNanos = System.nanoTime();
    if (runningDownloadCount > 0) {
      downloadNanos += nowNanos - updatedAtNanos;
    }
    updatedAtNanos = nowNanos;
  }
}

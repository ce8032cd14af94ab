package io.flipstore.server.source;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.LongAdder;

/** Counts of transfers since the process started. Thread-safe. */
public final class TransferStatistics {
  public final LongAdder writtenBytes = new LongAdder();
  public final LongAdder downloadedBytes = new LongAdder();
  public final LongAdder peerDownloadedBytes = new LongAdder();
  public final LongAdder uploadedBytes = new LongAdder();
  public final LongAdder scrubbedBytes = new LongAdder();
  public final LongAdder downloadFailures = new LongAdder();
  public final LongAdder patchSavedBytes = new LongAdder();
  public final LongAdder patchFailures = new LongAdder();
  public final LongAdder damagedFiles = new LongAdder();

  private int runningDownloadCount;
  private long downloadNanos;
  private long updatedAtNanos;

  public synchronized void beginDownload() {
    updateDownloadTime();
    runningDownloadCount++;
  }

  public synchronized void endDownload() {
    updateDownloadTime();
    runningDownloadCount--;
  }

  /** Returns the time during which at least one download was running. */
  public synchronized long getDownloadMillis() {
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

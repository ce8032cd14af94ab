package io.flipstore.objectstore;

import java.io.IOException;
import java.time.Duration;

/** A range of an object that continues at its offset after a broken or stalled connection. */
final class ResumingDownload extends BlobDownload {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final BlobStore store;
  private final String key;
  private long offset;
  private long remainingBytes;
  private volatile BlobDownload download;
  private volatile boolean isClosed;

  /** The arguments are those of {@link BlobStore#openRange}. */
  ResumingDownload(BlobStore store, String key, long offset, long length) throws IOException {
    this.store = store;
    this.key = key;
    this.offset = offset;
    remainingBytes = length;
    download = store.openRange(key, offset, length, PROGRESS_TIMEOUT);
  }

  @Override
  public int read(byte[] target, int targetOffset, int length) throws IOException {
    Backoff backoff = null;
    while (true) {
      try {
        int count = download.read(target, targetOffset, length);
        offset += Math.max(count, 0);
        remainingBytes -= Math.max(count, 0);
        return count;
      } catch (IOException e) {
        download.close();
        if (backoff == null) {
          backoff = new Backoff(store.getRetryPolicy(), Backoff.NO_TIMEOUT);
        }
        if (isClosed || !backoff.awaitRetry(/* isThrottled= */ false)) {
          throw e;
        }
        download = store.openRange(key, offset, remainingBytes, PROGRESS_TIMEOUT);
        if (isClosed) {
          download.close();
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    download.close();
  }
}

package io.flipstore.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Records the downloads of partition files, and injects a fault into each of them. */
final class FaultyBlobStore extends InMemoryBlobStore {
  static final int TRUNCATED_LENGTH = 300_000;

  enum Fault {
    NONE,
    TRUNCATE,
    CORRUPT,
    TRICKLE,
    REFUSE
  }

  final List<Long> requestOffsets = new CopyOnWriteArrayList<>();
  volatile Fault fault = Fault.NONE;

  @Override
  public BlobDownload openRange(String key, long offset, long length, Duration progressTimeout)
      throws IOException {
    if (fault == Fault.REFUSE) {
      throw new IOException("Connection refused");
    }
    BlobDownload download = super.openRange(key, offset, length, progressTimeout);
    if (!key.endsWith(".partition")) {
      return download;
    }
    requestOffsets.add(offset);
    return new BlobDownload() {
      private long sentBytes;

      @Override
      public int read(byte[] target, int targetOffset, int targetLength) throws IOException {
        if (fault == Fault.TRUNCATE && sentBytes >= TRUNCATED_LENGTH) {
          return -1;
        }
        if (fault == Fault.TRICKLE) {
          LockSupport.parkNanos(MILLISECONDS.toNanos(10));
          return download.read(target, targetOffset, 1);
        }
        int byteCount = download.read(target, targetOffset, targetLength);
        if (fault == Fault.CORRUPT && sentBytes == 0) {
          target[targetOffset] ^= 1;
        }
        sentBytes += byteCount;
        return byteCount;
      }

      @Override
      public void close() {}
    };
  }
}

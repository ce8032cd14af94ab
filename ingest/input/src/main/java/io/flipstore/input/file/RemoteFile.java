package io.flipstore.input.file;

import io.flipstore.input.ListedFile;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.PrintableText;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;

/** An object in a bucket. Its streams resume after a broken or stalled connection. */
public record RemoteFile(BlobStore store, String key, ListedFile listedFile) implements InputFile {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);
  private static final long MIN_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_RETRY_DELAY_MILLIS = 10_000;

  @Override
  public String name() {
    return PrintableText.escapeControls(listedFile.path());
  }

  @Override
  public long sizeBytes() {
    return listedFile.sizeBytes();
  }

  @Override
  public Optional<ListedFile> describeFile() {
    return Optional.of(listedFile);
  }

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    return new ResumingDownload(offset, Math.min(offset + length, sizeBytes()));
  }

  private final class ResumingDownload extends BlobDownload {
    private final long endOffset;
    private long offset;
    private BlobDownload download;

    ResumingDownload(long offset, long endOffset) throws IOException {
      this.offset = offset;
      this.endOffset = endOffset;
      download = openRemainder();
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
      long startNanos = System.nanoTime();
      for (long delayMillis = 0;
          ;
          delayMillis =
              Math.min(2 * delayMillis + MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS)) {
        try {
          int count = download.read(target, targetOffset, length);
          offset += Math.max(count, 0);
          return count;
        } catch (IOException e) {
          if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
            throw e;
          }
          download.close();
          delayRetry(delayMillis);
          download = openRemainder();
        }
      }
    }

    @Override
    public void close() {
      download.close();
    }

    private void delayRetry(long delayMillis) throws InterruptedIOException {
      try {
        Thread.sleep(delayMillis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while reading " + name());
      }
    }

    private BlobDownload openRemainder() throws IOException {
      return store.openRange(key, offset, endOffset - offset, PROGRESS_TIMEOUT);
    }
  }
}

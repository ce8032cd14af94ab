package io.flipstore.input;

import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** An object in a bucket. Its streams resume after a broken or stalled connection. */
record RemoteFile(BlobStore store, String name, String key, long sizeBytes, String entityTag)
    implements InputFile {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 3;

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    return new ResumingDownload(offset, Math.min(offset + length, sizeBytes));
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
      for (int attempt = 1; ; attempt++) {
        try {
          int count = download.read(target, targetOffset, length);
          offset += Math.max(count, 0);
          return count;
        } catch (IOException e) {
          if (attempt == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
            throw e;
          }
          download.close();
          download = openRemainder();
        }
      }
    }

    @Override
    public void close() {
      download.close();
    }

    private BlobDownload openRemainder() throws IOException {
      return store.openRange(key, offset, endOffset - offset, PROGRESS_TIMEOUT);
    }
  }
}

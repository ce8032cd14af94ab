package io.flipstore.server.source;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.FileKey;
import java.io.IOException;

/**
 * Reads files from the blob store. Thread-safe.
 *
 * <p>Downloads at up to 300 MB/s use small receive buffers, so that the store cannot send bursts.
 * If such a download is too slow, large buffers are used for ten minutes.
 */
final class BucketSource implements PartitionSource {
  /**
   * The kernel would grow a buffer to megabytes, which the store fills at the speed of the link
   * while lookups wait. See journal/transfer-pacing.md.
   */
  private static final int PACED_RECEIVE_BUFFER_BYTES = 128 << 10;

  private static final long MAX_SMALL_BUFFER_BYTES_PER_SECOND = 300_000_000;
  private static final long LARGE_BUFFER_NANOS = MINUTES.toNanos(10);

  final BlobStore pacedStore;

  private final BlobStore blobStore;
  private final ServerSettings settings;
  private final TransferStatistics statistics;
  private final RateLimiter downloadLimiter;
  private volatile long largeBufferEndNanos = System.nanoTime();

  BucketSource(
      BlobStore blobStore,
      ServerSettings settings,
      TransferStatistics statistics,
      RateLimiter downloadLimiter)
      throws IOException {
    this.blobStore = blobStore;
    this.settings = settings;
    this.statistics = statistics;
    this.downloadLimiter = downloadLimiter;
    pacedStore = blobStore.openWithReceiveBuffer(PACED_RECEIVE_BUFFER_BYTES);
  }

  @Override
  public String getName() {
    return "the blob store";
  }

  @Override
  public SourceStream openFile(FileKey file, long offset) throws SourceException {
    return openObject(file.getObjectKey(), offset);
  }

  SourceStream openObject(String key, long offset) throws SourceException {
    long limit = Math.min(downloadLimiter.getBytesPerSecond(), settings.computeMaxBytesPerSecond());
    boolean usesSmallBuffer =
        limit <= MAX_SMALL_BUFFER_BYTES_PER_SECOND && System.nanoTime() - largeBufferEndNanos >= 0;
    try {
      return new SourceStream(
          (usesSmallBuffer ? pacedStore : blobStore)
              .openRange(key, offset, Long.MAX_VALUE, settings.progressTimeout()),
          settings,
          downloadLimiter,
          statistics.downloadedBytes::add,
          sourceRate -> {
            // The store may be too far away for a small buffer.
            if (usesSmallBuffer && sourceRate < limit / settings.downloadThreads()) {
              largeBufferEndNanos = System.nanoTime() + LARGE_BUFFER_NANOS;
            }
          });
    } catch (IOException e) {
      throw new SourceException(e);
    }
  }
}

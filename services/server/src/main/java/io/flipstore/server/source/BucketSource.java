package io.flipstore.server.source;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.FileKey;
import java.io.IOException;

/** Reads files from the blob store. Thread-safe. */
record BucketSource(
    BlobStore blobStore,
    ServerSettings settings,
    TransferStatistics statistics,
    RateLimiter downloadLimiter)
    implements PartitionSource {
  @Override
  public String getName() {
    return "the blob store";
  }

  @Override
  public SourceStream openFile(FileKey file, long offset) throws SourceException {
    return openObject(file.getObjectKey(), offset);
  }

  SourceStream openObject(String key, long offset) throws SourceException {
    try {
      return new SourceStream(
          blobStore.openRange(key, offset, Long.MAX_VALUE, settings.progressTimeout()),
          settings,
          downloadLimiter,
          statistics.downloadedBytes::add);
    } catch (IOException e) {
      throw new SourceException(e);
    }
  }
}

package io.flipstore.objectstore;

import io.flipstore.format.PositionalReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Reads one object, in ranges or as a stream. Thread-safe. */
public record BlobReader(BlobStore store, String key) implements PositionalReader {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public void readFully(long offset, ByteBuffer destination) throws IOException {
    int length = destination.remaining();
    try (BlobDownload download = store.openRange(key, offset, length, PROGRESS_TIMEOUT)) {
      new DataInputStream(download)
          .readFully(
              destination.array(), destination.arrayOffset() + destination.position(), length);
    }
  }

  /** Streams the whole object. */
  public BlobDownload openStream() throws IOException {
    return store.openRange(key, 0, Long.MAX_VALUE, PROGRESS_TIMEOUT);
  }
}

package io.flipstore.objectstore;

import io.flipstore.format.PositionalReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads one object, in ranges or as a stream, and resumes after a broken connection. Thread-safe.
 */
public record BlobReader(BlobStore store, String key) implements PositionalReader {
  @Override
  public void readFully(long offset, ByteBuffer destination) throws IOException {
    int length = destination.remaining();
    try (BlobDownload download = openRange(offset, length)) {
      new DataInputStream(download)
          .readFully(
              destination.array(), destination.arrayOffset() + destination.position(), length);
    }
  }

  /** Streams the whole object. */
  public BlobDownload openStream() throws IOException {
    return openRange(0, Long.MAX_VALUE);
  }

  /** Streams {@code length} bytes from {@code offset}, or fewer if the object ends first. */
  public BlobDownload openRange(long offset, long length) throws IOException {
    return new ResumingDownload(store, key, offset, length);
  }
}

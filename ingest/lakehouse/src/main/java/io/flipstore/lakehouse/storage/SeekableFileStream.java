package io.flipstore.lakehouse.storage;

import io.flipstore.input.InputException;
import io.flipstore.input.file.InputFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A buffered stream of a file, which opens another range after each seek. Not thread-safe. */
public final class SeekableFileStream extends InputStream {
  private final InputFile file;
  private long position;
  private @Nullable InputStream range;

  public SeekableFileStream(InputFile file) {
    this.file = file;
  }

  public long getPosition() {
    return position;
  }

  public void setPosition(long newPosition) throws IOException {
    if (newPosition != position) {
      close();
      position = newPosition;
    }
  }

  @Override
  public int read() throws IOException {
    int value = getRange().read();
    advancePosition(value < 0 ? -1 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = getRange().read(target, offset, length);
    advancePosition(count);
    return count;
  }

  @Override
  public void close() throws IOException {
    try (var _ = range) {
      range = null;
    }
  }

  /** Avro would take an early end, or an EOFException, for the end of a manifest. */
  private void advancePosition(int count) throws InputException {
    if (count < 0 && position < file.sizeBytes()) {
      throw new InputException(
          "%s: the file ends at offset %d, but its table records %d bytes"
              .formatted(file.name(), position, file.sizeBytes()));
    }
    position += Math.max(0, count);
  }

  private InputStream getRange() throws IOException {
    if (range == null) {
      range =
          position < file.sizeBytes()
              ? new BufferedInputStream(file.openRange(position, file.sizeBytes() - position))
              : InputStream.nullInputStream();
    }
    return range;
  }
}

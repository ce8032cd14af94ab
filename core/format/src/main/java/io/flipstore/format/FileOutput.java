package io.flipstore.format;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.function.Consumer;

/** Appends to a channel through a buffer, and passes each flushed buffer to an observer. */
final class FileOutput implements Closeable {
  private static final int BUFFER_BYTES = 128 * 1024;

  private final SeekableByteChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final Consumer<ByteBuffer> observer;
  private long flushedBytes;

  FileOutput(SeekableByteChannel channel, Consumer<ByteBuffer> observer) {
    this.observer = observer;
    this.channel = channel;
  }

  void writeBytes(byte[] source, int offset, int length) throws IOException {
    writeBuffer(ByteBuffer.wrap(source, offset, length));
  }

  /** Writes the remaining bytes of {@code source}, leaving its position unchanged. */
  void writeBuffer(ByteBuffer source) throws IOException {
    for (int offset = source.position(); offset < source.limit(); ) {
      int length = Math.min(source.limit() - offset, buffer.remaining());
      buffer.put(buffer.position(), source, offset, length).position(buffer.position() + length);
      offset += length;
      if (!buffer.hasRemaining()) {
        flush();
      }
    }
  }

  /** Appends everything written so far to {@code destination}. No more writes may follow. */
  void transferTo(FileOutput destination) throws IOException {
    flush();
    channel.position(0);
    while (channel.read(buffer.clear()) >= 0) {
      destination.writeBuffer(buffer.flip());
    }
  }

  void flush() throws IOException {
    observer.accept(buffer.flip());
    buffer.rewind();
    while (buffer.hasRemaining()) {
      flushedBytes += channel.write(buffer);
    }
    buffer.clear();
  }

  long getSizeBytes() {
    return flushedBytes + buffer.position();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

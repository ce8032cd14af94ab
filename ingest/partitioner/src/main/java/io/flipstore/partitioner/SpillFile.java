package io.flipstore.partitioner;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * An append-only temporary file. It is unlinked when opened, so a killed build leaves none behind.
 * Appends are not thread-safe; afterward, any number of threads may read.
 */
final class SpillFile implements Closeable {
  /** Bounds the direct buffer that the JDK caches per thread for heap I/O. */
  private static final int MAX_TRANSFER_BYTES = 128 * 1024;

  private final Path path;
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();
  private long sizeBytes;

  SpillFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  static SpillFile create(Path directory) throws IOException {
    Path path = FileHandle.createTemporaryPath(directory);
    return new SpillFile(path, FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
  }

  void appendBytes(ByteBuffer source) throws IOException {
    checksum.update(source.duplicate());
    try {
      for (int offset = source.position(); offset < source.limit(); ) {
        offset +=
            channel.write(
                source.slice(offset, Math.min(source.limit() - offset, MAX_TRANSFER_BYTES)));
      }
    } catch (IOException e) {
      throw new IOException("Cannot write the temporary file " + path + ": " + e.getMessage(), e);
    }
    sizeBytes += source.remaining();
  }

  /**
   * Returns a stream that verifies the checksum with its last read. Otherwise damage here would
   * become wrong records under valid partition checksums.
   */
  InputStream openStream() {
    return new VerifyingStream();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private final class VerifyingStream extends InputStream {
    private final CRC32C readChecksum = new CRC32C();
    private long position;

    @Override
    public int read() throws IOException {
      byte[] destination = new byte[1];
      return read(destination, 0, 1) < 0 ? -1 : destination[0] & 0xFF;
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
      if (position == sizeBytes) {
        return -1;
      }
      int count =
          channel.read(
              ByteBuffer.wrap(destination, offset, Math.min(length, MAX_TRANSFER_BYTES)), position);
      if (count < 0) {
        throw new CorruptFileException(path.toString(), "size", sizeBytes, position);
      }
      readChecksum.update(destination, offset, count);
      position += count;
      if (position == sizeBytes && readChecksum.getValue() != checksum.getValue()) {
        throw new CorruptFileException(
            path.toString(), "checksum", checksum.getValue(), readChecksum.getValue());
      }
      return count;
    }
  }
}

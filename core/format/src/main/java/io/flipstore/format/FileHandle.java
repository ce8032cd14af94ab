package io.flipstore.format;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An open file that is read through its descriptor, and so needs no directory entry. Thread-safe.
 *
 * <p>It reads with {@link RandomAccessFile}, because the timeout of an upload interrupts the
 * reading thread, which would close a {@link FileChannel} and lose the file before the retry.
 */
public final class FileHandle implements Closeable {
  private final Path path;
  private final RandomAccessFile file;
  private final @Nullable FileChannel writeChannel;

  private FileHandle(Path path, RandomAccessFile file, @Nullable FileChannel writeChannel) {
    this.path = path;
    this.file = file;
    this.writeChannel = writeChannel;
  }

  /** Opens an existing file for reading. */
  public static FileHandle open(Path path) throws IOException {
    return new FileHandle(path, new RandomAccessFile(path.toFile(), "r"), null);
  }

  /** Creates an empty file and unlinks it, so that its content ends with the process. */
  public static FileHandle createTemporary(Path directory) throws IOException {
    Path path = createTemporaryPath(directory);
    RandomAccessFile file = new RandomAccessFile(path.toFile(), "r");
    try {
      return new FileHandle(path, file, FileChannel.open(path, WRITE, DELETE_ON_CLOSE));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Creates an empty, private file, which the caller unlinks with {@code DELETE_ON_CLOSE}. */
  public static Path createTemporaryPath(Path directory) throws IOException {
    return Files.createTempFile(directory, "flipstore-", ".tmp");
  }

  /** Returns the path that the file had when it was opened. */
  public Path getPath() {
    return path;
  }

  public Path getDirectory() {
    return requireNonNull(path.toAbsolutePath().getParent());
  }

  /** Returns the only channel that writes a temporary file. Closing it leaves the file readable. */
  public FileChannel getWriteChannel() {
    return requireNonNull(writeChannel, "the file is read-only");
  }

  public synchronized long getSizeBytes() throws IOException {
    return file.length();
  }

  /** Returns an unbuffered stream from {@code startOffset}, which need not be closed. */
  public InputStream openStream(long startOffset) {
    return new InputStream() {
      private long position = startOffset;

      @Override
      public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : target[0] & 0xFF;
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = readBytes(position, target, offset, length);
        position += Math.max(count, 0);
        return count;
      }
    };
  }

  private synchronized int readBytes(long position, byte[] target, int offset, int length)
      throws IOException {
    file.seek(position);
    return file.read(target, offset, length);
  }

  @Override
  public synchronized void close() throws IOException {
    try (writeChannel) {
      file.close();
    }
  }
}

package io.flipstore.server.lookup.disk;

import io.flipstore.server.lookup.system.DirectFiles;
import io.flipstore.server.lookup.system.Libc;
import io.netty.channel.unix.FileDescriptor;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that is open for positional reads. Thread-safe. */
public sealed interface FileHandle extends Closeable {
  int NO_DESCRIPTOR = -1;

  /** io_uring needs a raw descriptor, which a {@link FileChannel} hides. */
  static FileHandle open(Path path, boolean isDirect, boolean needsDescriptor) throws IOException {
    if (needsDescriptor) {
      return new RawHandle(new FileDescriptor(Libc.openForReading(path, isDirect)));
    }
    return new ChannelHandle(
        isDirect ? FileChannel.open(path, DirectFiles.DIRECT) : FileChannel.open(path));
  }

  /** Returns the raw descriptor, or {@link #NO_DESCRIPTOR}. */
  int getDescriptor();

  /** Fills {@code destination}, an aligned direct buffer. */
  void readFully(long offset, ByteBuffer destination) throws IOException;

  record RawHandle(FileDescriptor descriptor) implements FileHandle {
    @Override
    public int getDescriptor() {
      return descriptor.intValue();
    }

    @Override
    public void readFully(long offset, ByteBuffer destination) throws IOException {
      Libc.readFully(descriptor.intValue(), offset, destination);
    }

    @Override
    public void close() throws IOException {
      descriptor.close();
    }
  }

  record ChannelHandle(FileChannel channel) implements FileHandle {
    @Override
    public int getDescriptor() {
      return NO_DESCRIPTOR;
    }

    @Override
    public void readFully(long offset, ByteBuffer destination) throws IOException {
      for (long position = offset; destination.hasRemaining(); ) {
        int byteCount = channel.read(destination, position);
        if (byteCount < 0) {
          throw new EOFException("File ends at offset " + position);
        }
        position += byteCount;
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}

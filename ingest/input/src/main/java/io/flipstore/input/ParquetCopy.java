package io.flipstore.input;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary Parquet file. It is unlinked once it is open, so a killed build leaves nothing. */
record ParquetCopy(String name, FileChannel channel) implements dev.hardwood.InputFile {
  static ParquetCopy createFile(String name, Path directory) throws IOException {
    Path path = Files.createTempFile(directory, "flipstore-", ".parquet");
    return new ParquetCopy(name, FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
  }

  /** The caller flushes the stream, and does not close it. */
  OutputStream openOutput() {
    return new BufferedOutputStream(Channels.newOutputStream(channel));
  }

  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("the temporary copy ends before offset " + (offset + length));
      }
    }
    return bytes.flip();
  }

  @Override
  public long length() throws IOException {
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

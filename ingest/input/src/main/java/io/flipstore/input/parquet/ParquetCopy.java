package io.flipstore.input.parquet;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flipstore.input.InputException;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.output.ProxyOutputStream;

/** A temporary Parquet file. It is unlinked once it is open, so a killed build leaves nothing. */
record ParquetCopy(String name, Path directory, FileChannel channel)
    implements dev.hardwood.InputFile {
  static ParquetCopy createFile(String name, Path directory) throws IOException {
    try {
      Path path = Files.createTempFile(directory, "flipstore-", ".parquet");
      return new ParquetCopy(name, directory, FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw describeWriteFailure(name, directory, e);
    }
  }

  /** The caller flushes the stream, and does not close it. */
  OutputStream openOutput() {
    return new BufferedOutputStream(
        new ProxyOutputStream(Channels.newOutputStream(channel)) {
          @Override
          protected void handleIOException(IOException failure) throws IOException {
            throw describeWriteFailure(name, directory, failure);
          }
        });
  }

  /** Any other type of exception would be reported as a failure to read the input. */
  private static InputException describeWriteFailure(
      String name, Path directory, IOException failure) {
    return new InputException(
        "Cannot write the temporary, uncompressed copy of "
            + name
            + " in "
            + directory
            + ": "
            + failure.getMessage()
            + ". Select another directory with --temp-dir",
        failure);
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

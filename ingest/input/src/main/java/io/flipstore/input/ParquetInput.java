package io.flipstore.input;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Gives Hardwood random access to a remote file. */
record ParquetInput(InputFile file) implements dev.hardwood.InputFile {
  static dev.hardwood.InputFile adaptFile(InputFile file) {
    return file instanceof LocalFile local
        ? dev.hardwood.InputFile.of(local.path())
        : new ParquetInput(file);
  }

  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.readFully(offset, bytes, 0, length);
    return ByteBuffer.wrap(bytes);
  }

  @Override
  public long length() {
    return file.sizeBytes();
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public void close() {}
}

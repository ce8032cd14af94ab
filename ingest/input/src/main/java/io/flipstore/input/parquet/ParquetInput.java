package io.flipstore.input.parquet;

import io.flipstore.input.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Gives Hardwood random access to a file. A local file is not mapped, because native decompressors
 * would crash the JVM with SIGBUS if another process truncated it.
 */
record ParquetInput(InputFile file) implements dev.hardwood.InputFile {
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

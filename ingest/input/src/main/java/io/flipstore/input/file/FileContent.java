package io.flipstore.input.file;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import org.apache.commons.io.input.BoundedInputStream;

/** The decompressed stream of an input file. */
public final class FileContent implements Closeable {
  private final InputFile file;
  private final BoundedInputStream countingStream;
  private final BufferedInputStream stream;
  private final boolean isCompressed;

  public FileContent(InputFile file) throws IOException {
    this.file = file;
    countingStream =
        BoundedInputStream.builder().setInputStream(file.openRange(0, file.sizeBytes())).get();
    BufferedInputStream stored = Decompression.addBuffer(countingStream);
    try {
      stream = Decompression.openContent(stored);
    } catch (IOException e) {
      stored.close();
      throw e;
    }
    isCompressed = file.isDecompressed() || !stream.equals(stored);
  }

  public InputFile getFile() {
    return file;
  }

  public BufferedInputStream getStream() {
    return stream;
  }

  public boolean isCompressed() {
    return isCompressed;
  }

  /** Returns how many bytes of the stored file have been read. Thread-safe. */
  public long getConsumedBytes() {
    return countingStream.getCount();
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}

package io.flipstore.objectstore;

import java.io.IOException;
import java.io.OutputStream;

/** A streaming upload. Closing it before {@link #complete} discards it. Not thread-safe. */
public abstract class BlobUpload extends OutputStream {
  /** Makes the object visible and durable. */
  public abstract void complete() throws IOException;

  @Override
  public abstract void write(byte[] source, int offset, int length) throws IOException;

  @Override
  public final void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }
}

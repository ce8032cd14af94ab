package io.flipstore.objectstore;

import java.io.IOException;
import java.io.InputStream;

/**
 * An unbuffered byte range of an object. A truncated response is an error, never the end of the
 * stream. {@link #close} may be called from any thread: it returns at once, drops the connection if
 * bytes are left, and makes a blocked read fail.
 */
public abstract class BlobDownload extends InputStream {

  @Override
  public abstract int read(byte[] target, int offset, int length) throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
  }

  @Override
  public abstract void close();
}

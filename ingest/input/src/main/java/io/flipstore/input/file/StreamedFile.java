package io.flipstore.input.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;

/**
 * A file of another program's file system, which is read only from its start.
 *
 * @param name the path or URL, with control characters escaped
 * @param isDecompressed whether {@code opener} removes the compression
 */
public record StreamedFile(String name, long sizeBytes, boolean isDecompressed, Opener opener)
    implements InputFile, Serializable {

  /** Opens the file on any machine. */
  public interface Opener extends Serializable {
    InputStream openStream() throws IOException;
  }

  /** Returns whether the readers decompress a file with this name themselves. */
  public static boolean hasSupportedCompression(String fileName) {
    return Decompression.hasSupportedName(fileName);
  }

  @Override
  public boolean hasRandomAccess() {
    return false;
  }

  @Override
  public InputStream openRange(long offset, long length) throws IOException {
    if (offset != 0 || length != sizeBytes) {
      throw new IOException(
          "expected a read of the whole file, found offset " + offset + " and length " + length);
    }
    return opener.openStream();
  }
}

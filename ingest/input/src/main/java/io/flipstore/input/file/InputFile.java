package io.flipstore.input.file;

import io.flipstore.input.ListedFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** A file as it was when the input was listed. Two listings of an unchanged file are equal. */
public interface InputFile {
  /** Returns the path or URL, with control characters escaped. */
  String name();

  long sizeBytes();

  /** Returns false if the file must be read as one stream from its start. */
  default boolean hasRandomAccess() {
    return true;
  }

  /** Returns whether {@link #openRange} has already removed the file's compression. */
  default boolean isDecompressed() {
    return false;
  }

  /** Returns what a build records of the file, or empty if its caller has listed it. */
  default Optional<ListedFile> describeFile() throws IOException {
    return Optional.empty();
  }

  /** Opens an unbuffered stream of at most {@code length} bytes from {@code offset}. */
  InputStream openRange(long offset, long length) throws IOException;

  default void readFully(long offset, byte[] target, int targetOffset, int length)
      throws IOException {
    try (InputStream input = openRange(offset, length)) {
      if (input.readNBytes(target, targetOffset, length) < length) {
        throw new EOFException("the file ends before offset " + (offset + length));
      }
    }
  }
}

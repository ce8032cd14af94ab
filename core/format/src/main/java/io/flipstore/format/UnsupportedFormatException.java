package io.flipstore.format;

import java.io.IOException;

/** A file is intact, but has a format version that this release cannot read. */
public final class UnsupportedFormatException extends IOException {
  private static final long serialVersionUID = 1L;

  private UnsupportedFormatException(String message) {
    super(message);
  }

  static void checkVersion(String fileName, long version) throws UnsupportedFormatException {
    if (version != Manifest.FORMAT_VERSION) {
      boolean isTooNew = version > Manifest.FORMAT_VERSION;
      throw new UnsupportedFormatException(
          "Format of %s is too %s: version is %d, expected %d; %s"
              .formatted(
                  fileName,
                  isTooNew ? "new" : "old",
                  version,
                  Manifest.FORMAT_VERSION,
                  isTooNew ? "upgrade Flipstore" : "rebuild the table"));
    }
  }
}

package io.flipstore.format;

import java.io.IOException;

/** A file is intact, but has a format version that this release cannot read. */
public final class UnsupportedFormatException extends IOException {
  private static final long serialVersionUID = 1L;

  private UnsupportedFormatException(String message) {
    super(message);
  }

  /** Returns {@code version} if it is from 1 to {@code maxVersion}. */
  static int checkVersion(String fileName, long version, int maxVersion)
      throws UnsupportedFormatException {
    boolean isTooNew = version > maxVersion;
    if (isTooNew || version < Manifest.FORMAT_VERSION) {
      throw new UnsupportedFormatException(
          "Format of %s is too %s: version is %d, expected %s; %s"
              .formatted(
                  fileName,
                  isTooNew ? "new" : "old",
                  version,
                  maxVersion == Manifest.FORMAT_VERSION
                      ? maxVersion
                      : Manifest.FORMAT_VERSION + " to " + maxVersion,
                  isTooNew ? "upgrade Flipstore" : "rebuild the table"));
    }
    return (int) version;
  }
}

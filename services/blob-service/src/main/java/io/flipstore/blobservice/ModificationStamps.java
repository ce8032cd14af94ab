package io.flipstore.blobservice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Keeps a file's modification time in an extended attribute, so that a later write is noticed. */
final class ModificationStamps {
  private static final String ATTRIBUTE = "user:flipstore.modified";

  private ModificationStamps() {}

  static void stampFile(Path file) {
    try {
      Files.setAttribute(file, ATTRIBUTE, getStamp(file));
    } catch (IOException | UnsupportedOperationException _) {
      // The file was deleted, or has no extended attributes.
    }
  }

  /** Returns false for a file without a stamp. */
  static boolean isModified(Path file) {
    try {
      return !Arrays.equals((byte[]) Files.getAttribute(file, ATTRIBUTE), getStamp(file));
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  private static byte[] getStamp(Path file) throws IOException {
    return Files.getLastModifiedTime(file).toString().getBytes(UTF_8);
  }
}

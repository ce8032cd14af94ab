package io.flipstore.server.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * What {@code write-probe} shows of the last server that ran on a directory. Every server since
 * release 0.3.0 overwrites the file in place each second.
 */
final class WriteProbeFile {
  /** The first byte of the file. Release 0.3.0, which keeps no {@link FileLedger}, writes 0. */
  static final byte FIRST_BYTE = 1;

  /** Half of the interval between probes, and far more than the time to copy one block. */
  private static final long MAX_COPY_MILLIS = 500;

  private WriteProbeFile() {}

  /** Returns false if {@code file} is missing or unreadable. */
  static boolean wasWrittenWithoutLedger(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return input.read() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns whether no probe has overwritten {@code file} since its creation, as in a copy on which
   * no server has run. Returns false if the file system stores no birth times.
   */
  static boolean isUnchangedSinceCreation(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    long ageMillis =
        attributes.lastModifiedTime().toMillis() - attributes.creationTime().toMillis();
    return ageMillis == 0 ? BirthTimes.probeSupport(file) : ageMillis < MAX_COPY_MILLIS;
  }
}

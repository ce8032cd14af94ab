package io.flipstore.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** Birth times of files. In place of a missing one, the JDK reports the modification time. */
final class BirthTimes {
  private BirthTimes() {}

  static long readMillis(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).creationTime().toMillis();
  }

  /** Returns whether {@code path} has a birth time. Sets its modification time to the epoch. */
  static boolean probeSupport(Path path) throws IOException {
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));
    return readMillis(path) > 0;
  }
}

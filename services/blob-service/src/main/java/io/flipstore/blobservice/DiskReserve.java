package io.flipstore.blobservice;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * A file that holds disk space for the coordinators' records. They write records before they delete
 * a build, so without it a full disk could not be cleaned up. Thread-safe.
 */
final class DiskReserve {
  static final int RESERVE_BYTES = 4 << 20;

  /** Covers the directories and attributes of an object, and concurrent writes. */
  static final int MIN_FREE_BYTES = 256 << 10;

  private final Path file;
  private final LongSupplier freeBytes;

  DiskReserve(Path file, LongSupplier freeBytes) {
    this.file = file;
    this.freeBytes = freeBytes;
    adjustReserve(0);
  }

  /** Releases space if a record of {@code recordBytes} would not fit, and refills it otherwise. */
  synchronized void adjustReserve(long recordBytes) {
    long surplusBytes = freeBytes.getAsLong() - recordBytes - MIN_FREE_BYTES;
    long size = file.toFile().length();
    try {
      if (surplusBytes < 0 && size > 0) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
          channel.truncate(Math.max(0, size + surplusBytes));
          channel.force(/* metaData= */ true); // A journaling file system frees blocks on commit.
        }
      } else if (size < RESERVE_BYTES && surplusBytes >= 2L * (RESERVE_BYTES - size)) {
        byte[] content = new byte[(int) (RESERVE_BYTES - size)];
        ThreadLocalRandom.current().nextBytes(content); // A file system may compress zeros.
        Files.write(file, content, CREATE, APPEND);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DiskReserve.class).warn("Cannot resize {}: {}", file, e.toString());
    }
  }
}

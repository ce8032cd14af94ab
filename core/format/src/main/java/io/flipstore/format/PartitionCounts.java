package io.flipstore.format;

import io.flipstore.protocol.Limits;

/** Chooses the partition count of a build from its bytes and rows. */
public final class PartitionCounts {
  private static final long MIN_SPREAD_PARTITION_ROWS = 1024;
  private static final int MAX_SPREAD_COUNT = 64;
  private static final long MAX_SMALL_PARTITION_BYTES = 48L << 20;
  private static final int MAX_SMALL_PARTITION_COUNT = 2048;
  private static final long MAX_LARGE_PARTITION_BYTES = 1L << 30;

  private PartitionCounts() {}

  /**
   * Returns a power of two that spreads both the lookups and the bytes of a table over servers.
   * Partitions have at least 1,024 rows until there are 64. They then have up to 48 MiB until there
   * are 2,048, and then up to 1 GiB. The caps on their count bound the routing state. See
   * journal/small-tables.md.
   *
   * @param rawBytes the total length of the input's keys and values
   */
  public static int chooseCount(long rawBytes, long rowCount) {
    int count = 1;
    while (count < MAX_SPREAD_COUNT && rowCount >= MIN_SPREAD_PARTITION_ROWS * 2 * count) {
      count *= 2;
    }
    while (count < Limits.MAX_PARTITION_COUNT && rawBytes > count * getMaxPartitionBytes(count)) {
      count *= 2;
    }
    return count;
  }

  /**
   * Returns the count of {@code base}, which a patch needs, until partitions would be twice too
   * large or too small. A count that the base's user chose is kept until the table doubles or
   * halves.
   */
  public static int inheritCount(long rawBytes, long rowCount, Manifest base) {
    int count = base.getPartitionCount();
    long baseBytes = base.getRawBytes();
    // Releases up to 0.4.0 chose the count from the bytes alone.
    boolean wasDefault =
        isSuitable(count, baseBytes, base.getRecordCount()) || isSuitable(count, baseBytes, 0);
    boolean isInherited =
        isSuitable(count, rawBytes, rowCount)
            || (!wasDefault
                && rawBytes < 2 * baseBytes
                && baseBytes < 2 * rawBytes
                && rawBytes / count < 2 * MAX_LARGE_PARTITION_BYTES);
    return isInherited ? count : chooseCount(rawBytes, rowCount);
  }

  /** Throws {@link IllegalArgumentException} if {@code count} is not a valid partition count. */
  public static void checkCount(int count) {
    if (count < 1 || count > Limits.MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "Invalid partition count " + count + ": expected 1 to " + Limits.MAX_PARTITION_COUNT);
    }
  }

  private static boolean isSuitable(int count, long rawBytes, long rowCount) {
    return count >= chooseCount(rawBytes / 2, rowCount / 2)
        && count <= chooseCount(rawBytes * 2, rowCount * 2);
  }

  private static long getMaxPartitionBytes(int count) {
    return count < MAX_SMALL_PARTITION_COUNT
        ? MAX_SMALL_PARTITION_BYTES
        : MAX_LARGE_PARTITION_BYTES;
  }
}

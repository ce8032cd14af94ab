package io.flipstore.format;

import io.flipstore.protocol.Limits;

/** Chooses the partition count of a build from its size. */
public final class PartitionCounts {
  private static final long MAX_SMALL_PARTITION_BYTES = 48L << 20;
  private static final int MAX_SMALL_PARTITION_COUNT = 2048;
  private static final long MAX_LARGE_PARTITION_BYTES = 1L << 30;

  private PartitionCounts() {}

  /**
   * Returns a power of two that gives partitions of 24 to 48 MiB up to 2,048 partitions, then
   * larger ones up to 1 GiB, then more. Small partitions balance well; the cap on their count
   * bounds the routing state.
   *
   * @param rawBytes the total length of the input's keys and values
   */
  public static int chooseCount(long rawBytes) {
    int count = 1;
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
  public static int inheritCount(long rawBytes, Manifest base) {
    int count = base.getPartitionCount();
    long baseBytes = base.getRawBytes();
    boolean isInherited =
        isSuitable(count, rawBytes)
            || (!isSuitable(count, baseBytes)
                && rawBytes < 2 * baseBytes
                && baseBytes < 2 * rawBytes
                && rawBytes / count < 2 * MAX_LARGE_PARTITION_BYTES);
    return isInherited ? count : chooseCount(rawBytes);
  }

  /** Throws {@link IllegalArgumentException} if {@code count} is not a valid partition count. */
  public static void checkCount(int count) {
    if (count < 1 || count > Limits.MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "Invalid partition count " + count + ": expected 1 to " + Limits.MAX_PARTITION_COUNT);
    }
  }

  private static boolean isSuitable(int count, long rawBytes) {
    return count >= chooseCount(rawBytes / 2) && count <= chooseCount(rawBytes * 2);
  }

  private static long getMaxPartitionBytes(int count) {
    return count < MAX_SMALL_PARTITION_COUNT
        ? MAX_SMALL_PARTITION_BYTES
        : MAX_LARGE_PARTITION_BYTES;
  }
}

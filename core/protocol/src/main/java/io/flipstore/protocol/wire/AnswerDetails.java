package io.flipstore.protocol.wire;

import java.util.concurrent.TimeUnit;

/**
 * The first 8 bytes of the payload of {@link FrameType#DETAILED_VALUE} and {@link
 * FrameType#DETAILED_ABSENT}, as one {@code long}. Each field is unsigned, and saturates.
 *
 * <pre>
 *  0                    2                 5                8
 * +--------------------+-----------------+----------------+
 * | remaining lease ms | queue time (us) | disk time (us) |
 * +--------------------+-----------------+----------------+
 * </pre>
 *
 * <p>The queue time is all of the lookup's time in the server that its disk read did not take.
 */
public final class AnswerDetails {
  public static final int BYTES = Long.BYTES;

  /** Stands for an answer without details, which has no lease and so must not be reused. */
  public static final long NONE = 0;

  /**
   * A client may repeat an answer until this long after it sent the lookup, or for the remaining
   * lease if that is shorter. So data that no server serves is gone from all clients this much
   * later.
   */
  public static final long MAX_REUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int LEASE_SHIFT = 48;
  private static final int QUEUE_SHIFT = 24;
  private static final long MAX_LEASE_MILLIS = 0xFFFF;
  private static final long MAX_MICROS = 0xFF_FFFF;

  private AnswerDetails() {}

  public static long encodeDetails(long leaseNanos, long queueNanos, long diskNanos) {
    return (saturateField(leaseNanos / 1_000_000, MAX_LEASE_MILLIS) << LEASE_SHIFT)
        | (saturateField(queueNanos / 1000, MAX_MICROS) << QUEUE_SHIFT)
        | saturateField(diskNanos / 1000, MAX_MICROS);
  }

  public static long getLeaseNanos(long details) {
    return (details >>> LEASE_SHIFT) * 1_000_000;
  }

  public static long getQueueNanos(long details) {
    return ((details >>> QUEUE_SHIFT) & MAX_MICROS) * 1000;
  }

  public static long getDiskNanos(long details) {
    return (details & MAX_MICROS) * 1000;
  }

  private static long saturateField(long value, long maxValue) {
    return Math.max(0, Math.min(value, maxValue));
  }
}

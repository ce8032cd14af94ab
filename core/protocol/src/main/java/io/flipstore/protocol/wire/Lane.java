package io.flipstore.protocol.wire;

/**
 * The classes of lookups that never queue behind each other. Ordinals are part of the wire format.
 */
public enum Lane {
  /** A single key, or a key of a small batch. */
  INTERACTIVE(64 << 10),
  /** A key of a large batch. */
  BATCH(16 << 10),
  /**
   * A key that got {@link FrameType#LARGE_VALUE}, on a connection that began with {@link
   * Frames#LARGE_VALUE_PREFACE}.
   */
  LARGE_VALUE(Integer.MAX_VALUE);

  private final int maxReadBytes;

  Lane(int maxReadBytes) {
    this.maxReadBytes = maxReadBytes;
  }

  /**
   * Returns the size of a value's disk read above which the reply is {@link FrameType#LARGE_VALUE}.
   */
  public int getMaxReadBytes() {
    return maxReadBytes;
  }
}

package io.flipstore.client.internal.retry;

import io.flipstore.protocol.datagram.Datagrams;

/** The share of a table's recent values that were too long for a datagram. */
final class ValueLengths {
  private static final double GAIN = 1.0 / 16;

  private double longShare;

  void recordLength(int valueBytes) {
    if (valueBytes > Datagrams.MAX_VALUE_BYTES) {
      longShare += GAIN * (1 - longShare);
    } else {
      // Subnormal numbers are slow.
      longShare = longShare < GAIN * GAIN ? 0 : (1 - GAIN) * longShare;
    }
  }

  /** Returns whether a datagram would usually be a wasted round trip. */
  boolean areMostlyLong() {
    return longShare > 0.5;
  }
}

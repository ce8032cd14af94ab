package io.flipstore.client.internal.datagram;

import io.flipstore.protocol.wire.Lane;

/**
 * Bounds the expected bytes of the replies to one event loop, from all servers together. It starts
 * at what the socket can queue, halves on loss and grows additively (RFC 8085, section 3.1).
 *
 * <p>A request counts until its reply, and for at most {@link #HOLD_NANOS}. So the window limits
 * bursts and the rate, but neither a long round trip nor a silent server can close it. The windows
 * of the individual servers limit what is in flight, and shrink when queues grow.
 */
final class CongestionWindow {
  static final long HOLD_NANOS = 2_000_000;

  /** The kernel's memory for a queued datagram, beyond its payload. */
  private static final int DATAGRAM_OVERHEAD_BYTES = 768;

  private static final int MIN_BYTES = 16 << 10;
  private static final int INCREASE_BYTES_PER_WINDOW = 1024;
  private static final double GAIN = 1.0 / 16;

  private double maxBytes = MIN_BYTES;
  private double sizeBytes = MIN_BYTES;
  private double bytesPerAnswer = INCREASE_BYTES_PER_WINDOW;
  private long usedBytes;
  private long lastCounterAtDecrease;
  private long lostCounter;
  private double sizeBeforeDecreaseBytes;

  void setReceiveBufferBytes(int bufferBytes) {
    maxBytes = Math.max(MIN_BYTES, bufferBytes / 2);
    sizeBytes = maxBytes;
  }

  /** Batches leave a quarter of the window to small lookups. */
  boolean hasRoom(Lane lane) {
    return usedBytes < (lane == Lane.INTERACTIVE ? sizeBytes : 0.75 * sizeBytes);
  }

  /** Returns the bytes to pass to {@link #releaseBytes}. */
  int acquireBytes(int lookupCount) {
    int byteCount = (int) (lookupCount * bytesPerAnswer);
    usedBytes += byteCount;
    return byteCount;
  }

  void releaseBytes(int byteCount) {
    usedBytes -= byteCount;
  }

  void recordReply(int datagramBytes, int answerCount) {
    double byteCount = datagramBytes + DATAGRAM_OVERHEAD_BYTES;
    bytesPerAnswer += Math.min(1, GAIN * answerCount) * (byteCount / answerCount - bytesPerAnswer);
    sizeBytes = Math.min(maxBytes, sizeBytes + INCREASE_BYTES_PER_WINDOW * byteCount / sizeBytes);
  }

  /** Halves the window, unless the request {@code counter} was sent before the last decrease. */
  void recordLoss(long counter, long lastSentCounter) {
    if (counter > lastCounterAtDecrease) {
      lastCounterAtDecrease = lastSentCounter;
      lostCounter = counter;
      sizeBeforeDecreaseBytes = sizeBytes;
      sizeBytes = Math.max(MIN_BYTES, sizeBytes / 2);
    }
  }

  /** Reverts the last decrease if the request that caused it was only late. */
  void undoLoss(long answeredCounter) {
    if (answeredCounter == lostCounter) {
      sizeBytes = Math.max(sizeBytes, sizeBeforeDecreaseBytes);
    }
  }
}

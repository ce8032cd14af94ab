package io.flipstore.input.text;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Reuses the buffers of text splits. It grows to about one buffer per thread. Thread-safe. */
public final class BufferPool {
  /** Space before a split's bytes, for the start of a record that began in the previous split. */
  public static final int HEADROOM_BYTES = 16 * 1024;

  private final Queue<byte[]> buffers = new ConcurrentLinkedQueue<>();
  private final int splitBytes;

  public BufferPool(int splitBytes) {
    this.splitBytes = splitBytes;
  }

  public int getSplitBytes() {
    return splitBytes;
  }

  byte[] acquireBuffer() {
    byte[] buffer = buffers.poll();
    return buffer != null ? buffer : new byte[HEADROOM_BYTES + splitBytes];
  }

  /** Takes a buffer back, unless it is a larger one that was allocated for a long record. */
  public void releaseBuffer(byte[] buffer) {
    if (buffer.length == HEADROOM_BYTES + splitBytes) {
      buffers.add(buffer);
    }
  }
}

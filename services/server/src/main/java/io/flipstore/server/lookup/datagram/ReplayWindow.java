package io.flipstore.server.lookup.datagram;

/**
 * Accepts each positive counter at most once, and none that is {@link #SIZE} or more below the
 * highest. It is the ring of bit blocks of RFC 6479. Not thread-safe.
 */
final class ReplayWindow {
  /** A client thread has one counter for all servers, so each server sees few of these values. */
  static final int SIZE = 1024;

  /** One more than the window needs, because the newest block is partly in use. */
  private static final int BLOCK_COUNT = SIZE / Long.SIZE + 1;

  private final long[] blocks = new long[BLOCK_COUNT];
  private long highestCounter;

  /** Records an authenticated {@code counter}. Returns false if its request must be dropped. */
  boolean acceptCounter(long counter) {
    if (counter <= 0 || highestCounter - counter >= SIZE) {
      return false;
    }
    long blockNumber = counter / Long.SIZE;
    long newBlockCount = Math.min(BLOCK_COUNT, blockNumber - highestCounter / Long.SIZE);
    for (long distance = 0; distance < newBlockCount; distance++) {
      blocks[(int) ((blockNumber - distance) % BLOCK_COUNT)] = 0;
    }
    highestCounter = Math.max(highestCounter, counter);
    int index = (int) (blockNumber % BLOCK_COUNT);
    long bit = 1L << (counter % Long.SIZE);
    boolean isNew = (blocks[index] & bit) == 0;
    blocks[index] |= bit;
    return isNew;
  }
}

package io.flipstore.server.canary;

/** Chooses how many of a round's lookups one table samples, so that rare batches are judged too. */
final class SampleWindow {
  /** After this many rounds without a lookup, a batch has no other traffic to outweigh. */
  private static final int IDLE_ROUND_COUNT = 5;

  private static final int IDLE_KEY_COUNT = 256;

  private long previousLookupCount = -1;
  private int idleRoundCount;

  /** Ends a round. {@code lookupCount} is the total of both compared versions. */
  void recordRound(long lookupCount) {
    idleRoundCount = lookupCount == previousLookupCount ? idleRoundCount + 1 : 0;
    previousLookupCount = lookupCount;
  }

  int getKeyCount(int sharedKeyCount) {
    return idleRoundCount >= IDLE_ROUND_COUNT ? IDLE_KEY_COUNT : sharedKeyCount;
  }
}

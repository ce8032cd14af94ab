package io.flipstore.server.canary;

import java.util.random.RandomGenerator;

/** Chooses which of a round's lookups one table samples, so that batches are covered too. */
final class SampleWindow {
  /** After this many rounds without a lookup, a batch has no other traffic to outweigh. */
  private static final int IDLE_ROUND_COUNT = 5;

  private static final int IDLE_KEY_COUNT = 256;

  /** Bounds the lookups that update the sampler's shared counter in one round. */
  private static final int MAX_SKIPPED_COUNT = 1_000;

  private long previousLookupCount = -1;
  private long roundLookupCount;
  private int idleRoundCount;

  /** Ends a round. {@code lookupCount} is the total of both compared versions. */
  void recordRound(long lookupCount) {
    if (lookupCount == previousLookupCount) {
      idleRoundCount++;
    } else {
      roundLookupCount = previousLookupCount < 0 ? 0 : lookupCount - previousLookupCount;
      idleRoundCount = 0;
    }
    previousLookupCount = lookupCount;
  }

  int getKeyCount(int sharedKeyCount) {
    return idleRoundCount >= IDLE_ROUND_COUNT ? IDLE_KEY_COUNT : sharedKeyCount;
  }

  /** Returns a random offset, so that a repeated batch does not give the same keys each time. */
  int chooseSkippedCount(int keyCount, RandomGenerator random) {
    return random.nextInt(Math.clamp(roundLookupCount - keyCount, 0, MAX_SKIPPED_COUNT) + 1);
  }
}

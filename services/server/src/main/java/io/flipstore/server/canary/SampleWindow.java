package io.flipstore.server.canary;

/** Chooses how many of a round's lookups one table samples, so that rare batches are judged too. */
final class SampleWindow {
  /** The lookups per round of traffic that a batch outweighs, such as health checks. */
  private static final int IDLE_LOOKUP_COUNT = 4;

  /** After a busy round, the table is idle once this many rounds have passed without a lookup. */
  private static final int IDLE_ROUND_COUNT = 5;

  private static final int MAX_BACKLOG = 2 * IDLE_ROUND_COUNT * IDLE_LOOKUP_COUNT;
  private static final int IDLE_KEY_COUNT = 256;

  private long previousLookupCount = -1;

  /** A leaky bucket of lookups, which loses {@link #IDLE_LOOKUP_COUNT} in each round. */
  private long backlog = MAX_BACKLOG;

  /** Ends a round. {@code lookupCount} is the total of both compared versions. */
  void recordRound(long lookupCount) {
    backlog =
        Math.clamp(backlog + lookupCount - previousLookupCount - IDLE_LOOKUP_COUNT, 0, MAX_BACKLOG);
    previousLookupCount = lookupCount;
  }

  int getKeyCount(int sharedKeyCount) {
    return backlog <= MAX_BACKLOG / 2 ? IDLE_KEY_COUNT : sharedKeyCount;
  }
}

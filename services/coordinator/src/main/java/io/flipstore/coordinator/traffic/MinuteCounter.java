package io.flipstore.coordinator.traffic;

/** A count for each of the last 60 seconds. Times never fall. Not thread-safe. */
final class MinuteCounter {
  static final int SECOND_COUNT = 60;

  private final float[] counts = new float[SECOND_COUNT];
  private long lastSecond;

  void addCount(long count, long second) {
    advanceTo(second);
    counts[(int) (second % SECOND_COUNT)] += (float) count;
  }

  /** Returns the sum of the {@code secondCount} seconds that end with {@code second}. */
  double sumCounts(int secondCount, long second) {
    double sum = 0;
    for (long past = Math.max(0, second - secondCount + 1); past <= lastSecond; past++) {
      sum += counts[(int) (past % SECOND_COUNT)];
    }
    return sum;
  }

  boolean isExpired(long second) {
    return second - lastSecond >= SECOND_COUNT;
  }

  private void advanceTo(long second) {
    for (long next = Math.max(lastSecond + 1, second - SECOND_COUNT + 1); next <= second; next++) {
      counts[(int) (next % SECOND_COUNT)] = 0;
    }
    lastSecond = second;
  }
}

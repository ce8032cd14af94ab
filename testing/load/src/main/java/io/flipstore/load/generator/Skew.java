package io.flipstore.load.generator;

/**
 * The shares of requests that do not follow the {@link KeyDistribution}.
 *
 * @param hotKeyFraction the share whose first key is one key of the first table. The wall clock
 *     selects that key, so all load processes use the same one.
 * @param hotKeySeconds the time after which that key changes
 * @param smallTableFraction the share that reads the last table, where 99% of its keys are absent
 */
public record Skew(double hotKeyFraction, int hotKeySeconds, double smallTableFraction) {
  public static final Skew NONE = new Skew(0, 1, 0);

  public Skew {
    if (!(hotKeyFraction >= 0
        && smallTableFraction >= 0
        && hotKeyFraction + smallTableFraction <= 1)) {
      throw new IllegalArgumentException(
          "Invalid hot key fraction %s and small table fraction %s: expected non-negative numbers with a sum of at most 1"
              .formatted(hotKeyFraction, smallTableFraction));
    }
    if (hotKeySeconds < 1) {
      throw new IllegalArgumentException(
          "Invalid hot key seconds " + hotKeySeconds + ": expected at least 1");
    }
  }
}

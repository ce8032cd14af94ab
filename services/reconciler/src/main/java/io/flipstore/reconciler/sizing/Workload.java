package io.flipstore.reconciler.sizing;

/**
 * The tables, their rebuilds and their lookups.
 *
 * @param rawBytes the total length of all tables' keys and values
 * @param swapRawBytes the part of {@code rawBytes} that swaps at the same time
 * @param changedFraction the rows that a rebuild changes, adds or removes, from 0 to 1
 * @param isStaged whether servers hold each build before it is published
 */
public record Workload(
    long rawBytes,
    long recordBytes,
    long peakLookupsPerSecond,
    double rebuildsPerDay,
    long swapRawBytes,
    double changedFraction,
    boolean isStaged) {
  /** The builder discards larger patches. */
  private static final double MAX_PATCH_FRACTION = 0.5;

  Workload withSwap(long newSwapRawBytes, double newChangedFraction, boolean newIsStaged) {
    return new Workload(
        rawBytes,
        recordBytes,
        peakLookupsPerSecond,
        rebuildsPerDay,
        newSwapRawBytes,
        newChangedFraction,
        newIsStaged);
  }

  /** Returns the bytes that a server downloads over the bytes that it writes. */
  double computeDownloadFraction() {
    double patchFraction =
        Measurements.MIN_PATCH_FRACTION
            + Measurements.PATCH_BYTES_PER_CHANGED_BYTE * changedFraction;
    return patchFraction < MAX_PATCH_FRACTION ? patchFraction : 1;
  }
}

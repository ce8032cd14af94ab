package io.flipstore.reconciler.sizing;

/**
 * Every measured figure that the sizing model uses. journal/sizing-inputs.md gives their sources.
 * That table and "The model" in docs/reference/sizing.md must change with them.
 */
public final class Measurements {
  /**
   * The default of {@link ServerCapacity#lookupsPerSecond()}: half of the rate at which a four-core
   * server began to fail lookups over a network.
   */
  public static final long LOOKUPS_PER_SECOND = 30_000;

  /** The default of {@link ServerCapacity#downloadBytesPerSecond()}. */
  public static final long MAX_DOWNLOAD_BYTES_PER_SECOND = 700_000_000;

  /** The default of {@link ServerCapacity#writeBytesPerSecond()}. */
  public static final long MAX_WRITE_BYTES_PER_SECOND = 450_000_000;

  /** The highest ratio in docs/internals/format.md, that of incompressible 9-byte records. */
  static final double FILE_BYTES_PER_RAW_BYTE = 1.025;

  /**
   * The measured 0.133 bit for a 50-byte record, plus 20%. The index has one entry per block, so it
   * follows the bytes.
   */
  static final double INDEX_BYTES_PER_RAW_BYTE = 1.2 * 0.133 / 8 / 50;

  /** The load of the fullest server over the mean. */
  static final double IMBALANCE = 1.10;

  // A line just above the measured patch sizes of 50-byte records, from 0 to 40% changed.
  static final double MIN_PATCH_FRACTION = 0.01;
  static final double PATCH_BYTES_PER_CHANGED_BYTE = 0.66;

  /** The most hedges that clients send, over their lookups. */
  static final double HEDGE_FRACTION = 0.04;

  /** The IP, UDP and frame headers, the ticket and the tags of a request and its reply. */
  static final int LOOKUP_OVERHEAD_BYTES = 280;

  private Measurements() {}
}

package io.flipstore.protocol.routing;

/**
 * Identifies the view that a client holds. All servers derive the same view for a position.
 *
 * @param tablesDigest the {@link ReadableTables#computeDigest()} that selected the view's tables
 */
public record ViewPosition(long revision, long tablesDigest) {
  /** The position of a client that has no view. */
  public static final ViewPosition NONE = new ViewPosition(0, 0);
}

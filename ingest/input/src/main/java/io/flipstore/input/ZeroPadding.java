package io.flipstore.input;

/**
 * What the trailing zero bytes in a fixed-length binary column of fastparquet mean. It pads shorter
 * values with them, and records no length.
 */
public enum ZeroPadding {
  /** They are data, as in a digest. */
  KEEP,
  /** They are padding. */
  REMOVE
}

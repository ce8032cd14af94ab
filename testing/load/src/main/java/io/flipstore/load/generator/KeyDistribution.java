package io.flipstore.load.generator;

/** How often each key of a table is looked up. */
public enum KeyDistribution {
  /** The key of rank {@code r} has a probability proportional to {@code 1 / r^0.99}. */
  ZIPF,
  UNIFORM,
  /** Eight keys per table get 90% of the lookups; the other lookups are uniform. */
  HOT
}

package io.flipstore.runtime.auth;

import java.util.Locale;

/** Whose lookups a server answers first. */
public enum Priority {
  INTERACTIVE,
  /** Uses only the CPU time and disk reads that interactive callers leave. */
  BATCH;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

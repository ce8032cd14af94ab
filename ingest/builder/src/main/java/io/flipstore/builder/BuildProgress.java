package io.flipstore.builder;

/** Receives progress about ten times a second, on the thread that started the operation. */
@FunctionalInterface
public interface BuildProgress {
  BuildProgress NONE = (phase, fraction) -> {};

  /** A step whose fraction runs from 0 to 1. */
  enum Phase {
    READING,
    WRITING,
    LOCATING_DUPLICATES,
    VERIFYING,
    COMPARING,
    COPYING
  }

  void reportProgress(Phase phase, double fraction);
}

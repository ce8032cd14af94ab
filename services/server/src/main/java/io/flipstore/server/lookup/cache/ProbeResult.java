package io.flipstore.server.lookup.cache;

/** The outcome of a {@link KeyProber}'s lookup. */
public enum ProbeResult {
  PRESENT,
  ABSENT,
  /** The read or its checksum failed. */
  FAILED,
  /** The server has no open file for the key in that version. */
  NOT_HELD;

  public boolean isAnswer() {
    return this == PRESENT || this == ABSENT;
  }
}

package io.flipstore.format;

/** The outcome of one {@link RecordSearcher} call. */
public enum SearchResult {
  /** The partition does not hold the key. */
  ABSENT,
  /** The searcher exposes the key's value. */
  FOUND,
  /** The answer needs a second read, of {@link RecordSearcher#getExtent()}. */
  OUT_OF_LINE
}

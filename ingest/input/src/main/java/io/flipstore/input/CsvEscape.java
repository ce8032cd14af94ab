package io.flipstore.input;

/** How a CSV or TSV file writes special characters inside a field. */
public enum CsvEscape {
  /** RFC 4180: a quote inside a quoted field is doubled. */
  QUOTE,
  /** Spark's default: a backslash precedes each quote and backslash inside a quoted field. */
  BACKSLASH,
  /** The text format of PostgreSQL's COPY: C escape sequences, and no quoted fields. */
  POSTGRES,
  /** Backslashes are ordinary characters, with or without quoted fields. */
  NONE
}

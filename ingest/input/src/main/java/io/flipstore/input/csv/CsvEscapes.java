package io.flipstore.input.csv;

import static io.flipstore.input.csv.CsvSyntax.BACKSLASH;
import static io.flipstore.input.csv.CsvSyntax.QUOTE;

import io.flipstore.input.row.ByteSearch;

/** Removes the escapes of a field in place, and recognizes those of another dialect. */
final class CsvEscapes {
  private static final String CONTROL_LETTERS = "bfnrtv";
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

  private CsvEscapes() {}

  /** Removes each {@code escape} byte that precedes a quote or itself, and returns the new end. */
  static int unescapeQuoted(byte escape, byte[] text, int start, int end) {
    int target = start;
    int source = start;
    while (source < end) {
      if (text[source] == escape
          && source + 1 < end
          && (text[source + 1] == QUOTE || text[source + 1] == escape)) {
        source++;
      }
      text[target++] = text[source++];
    }
    return target;
  }

  /**
   * Decodes the sequences that COPY writes, and returns the new end, or -1 for another sequence.
   */
  static int unescapePostgres(byte delimiter, byte[] text, int start, int end) {
    int target = start;
    int source = start;
    while (source < end) {
      byte value = text[source++];
      if (value == BACKSLASH) {
        if (source == end || !isPostgresEscape(delimiter, text[source])) {
          return -1;
        }
        value = text[source++];
        int controlIndex = CONTROL_LETTERS.indexOf(value);
        if (controlIndex >= 0) {
          value = (byte) CONTROL_CHARACTERS.charAt(controlIndex);
        }
      }
      text[target++] = value;
    }
    return target;
  }

  /** Returns whether COPY could have written an unquoted field for another value. */
  static boolean hasOnlyPostgresEscapes(byte delimiter, byte[] text, int start, int end) {
    int firstIndex = ByteSearch.findByte(BACKSLASH, text, start, end);
    int index = firstIndex;
    while (index + 1 < end && isPostgresEscape(delimiter, text[index + 1])) {
      index = ByteSearch.findByte(BACKSLASH, text, index + 2, end);
    }
    return firstIndex < end && index == end;
  }

  private static boolean isPostgresEscape(byte delimiter, byte value) {
    return value == BACKSLASH || value == delimiter || CONTROL_LETTERS.indexOf(value) >= 0;
  }

  /**
   * Returns whether Spark could have written the content of an RFC 4180 field for another value.
   */
  static boolean hasOnlyDoubledBackslashes(byte[] text, int start, int end) {
    int index = ByteSearch.findByte(BACKSLASH, text, start, end);
    if (index == end || ByteSearch.findByte(QUOTE, text, start, end) < end) {
      return false;
    }
    while (index + 1 < end && text[index + 1] == BACKSLASH) {
      index = ByteSearch.findByte(BACKSLASH, text, index + 2, end);
    }
    return index == end;
  }

  static boolean hasBackslashQuote(byte[] text, int start, int end) {
    for (int index = ByteSearch.findByte(BACKSLASH, text, start, end);
        index + 1 < end;
        index = ByteSearch.findByte(BACKSLASH, text, index + 1, end)) {
      if (text[index + 1] == QUOTE) {
        return true;
      }
    }
    return false;
  }
}

package io.flipstore.input.text;

import io.flipstore.input.row.ByteSearch;

/** Line breaks: LF, CRLF or a lone CR. */
public final class Lines {
  private Lines() {}

  public static int findLineBreak(byte[] text, int start, int end) {
    return ByteSearch.findLineBreakOr((byte) '\n', text, start, end);
  }

  /** Returns the index after the line break at {@code index}, or {@code end}. */
  public static int skipLineBreak(byte[] text, int index, int end) {
    boolean isCrLf = index + 1 < end && text[index] == '\r' && text[index + 1] == '\n';
    return Math.min(end, index + (isCrLf ? 2 : 1));
  }

  /** Excludes a final CR from a range, because the LF that belongs to it may follow. */
  public static int excludeFinalCr(byte[] text, int start, int end) {
    return end > start && text[end - 1] == '\r' ? end - 1 : end;
  }

  /** The {@link RecordScanner} for formats with one record per line. */
  public static RecordScanner.Boundary findLastLineEnd(byte[] text, int start, int end) {
    return scanLines(text, start, excludeFinalCr(text, start, end));
  }

  public static int countLineBreaks(byte[] text, int start, int end) {
    return scanLines(text, start, end).lineCount();
  }

  private static RecordScanner.Boundary scanLines(byte[] text, int start, int end) {
    int lineStart = start;
    int lineCount = 0;
    for (int index = findLineBreak(text, start, end);
        index < end;
        index = findLineBreak(text, lineStart, end)) {
      lineStart = skipLineBreak(text, index, end);
      lineCount++;
    }
    return new RecordScanner.Boundary(lineStart, lineCount);
  }
}

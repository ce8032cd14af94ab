package io.flipstore.input.csv;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.row.ByteSearch;
import io.flipstore.input.text.Lines;
import io.flipstore.input.text.RecordScanner;
import io.flipstore.input.text.TextStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The quoting rules that splitting and parsing share: RFC 4180 or backslash escapes, with literal
 * quotes inside unquoted fields.
 */
public record CsvSyntax(
    byte delimiter, boolean hasQuoting, boolean isTrimming, @Nullable CsvEscape escape)
    implements RecordScanner {
  static final byte QUOTE = '"';
  static final byte BACKSLASH = '\\';
  private static final byte[] BYTE_ORDER_MARK = TextStream.createByteOrderMark();

  public CsvSyntax(CsvSettings settings, char defaultDelimiter) {
    this(
        (byte) Objects.requireNonNullElse(settings.delimiter(), defaultDelimiter).charValue(),
        settings.hasQuoting() && settings.escape() != CsvEscape.POSTGRES,
        settings.isTrimming(),
        settings.escape());
  }

  @Override
  public Boundary findLastBoundary(byte[] text, int start, int rangeEnd) {
    int end = Lines.excludeFinalCr(text, start, rangeEnd);
    int recordStart = start;
    int lineCount = 0;
    int quotedLineCount = 0;
    int index = ByteSearch.findLineBreakOr(QUOTE, text, start, end);
    while (index < end) {
      int next = index + 1;
      if (text[index] != QUOTE) {
        next = Lines.skipLineBreak(text, index, end);
        recordStart = next;
        lineCount += quotedLineCount + 1;
        quotedLineCount = 0;
      } else if (hasQuoting && isFieldStart(text, recordStart, index)) {
        int firstSpecial = ByteSearch.findLineBreakOr(QUOTE, text, next, end);
        int closingQuote = findClosingQuote(text, next, firstSpecial, end);
        if (closingQuote != firstSpecial) {
          quotedLineCount += Lines.countLineBreaks(text, firstSpecial, closingQuote);
        }
        next = closingQuote + 1;
      }
      index = ByteSearch.findLineBreakOr(QUOTE, text, next, end);
    }
    return new Boundary(recordStart, lineCount);
  }

  /** Returns the index of the first unescaped quote from {@code searchStart}, or {@code end}. */
  int findClosingQuote(byte[] text, int contentStart, int searchStart, int end) {
    int index = searchStart;
    while (index < end) {
      if (text[index] != QUOTE) {
        index = ByteSearch.findLineBreakOr(QUOTE, text, index + 1, end);
      } else if (escape == CsvEscape.BACKSLASH) {
        if (!isEscaped(text, contentStart, index)) {
          return index;
        }
        index++;
      } else if (index + 1 < end && text[index + 1] == QUOTE) {
        index += 2;
      } else {
        return index;
      }
    }
    return end;
  }

  /**
   * Returns the index of the delimiter or line break that ends an unquoted field, or {@code end}.
   */
  int findFieldEnd(byte[] text, int start, int end) {
    int index = ByteSearch.findLineBreakOr(delimiter, text, start, end);
    while (escape == CsvEscape.POSTGRES
        && index < end
        && text[index] == delimiter
        && isEscaped(text, start, index)) {
      index = ByteSearch.findLineBreakOr(delimiter, text, index + 1, end);
    }
    return index;
  }

  /** Returns whether an odd number of backslashes precedes {@code index}. */
  private static boolean isEscaped(byte[] text, int start, int index) {
    int runStart = index;
    while (runStart > start && text[runStart - 1] == BACKSLASH) {
      runStart--;
    }
    return (index - runStart) % 2 == 1;
  }

  /** Returns the index of the first byte from {@code start} that is not trimmed. */
  int skipLeadingSpaces(byte[] text, int start, int end) {
    int index = start;
    while (isTrimming && index < end && text[index] == ' ') {
      index++;
    }
    return index;
  }

  /** Returns the index after the last byte before {@code end} that is not trimmed. */
  int skipTrailingSpaces(byte[] text, int start, int end) {
    int index = end;
    while (isTrimming && index > start && text[index - 1] == ' ') {
      index--;
    }
    return index;
  }

  private boolean isFieldStart(byte[] text, int recordStart, int index) {
    int fieldStart = skipTrailingSpaces(text, recordStart, index);
    return fieldStart == recordStart
        || text[fieldStart - 1] == delimiter
        || (text[fieldStart - 1] == BYTE_ORDER_MARK[2]
            && fieldStart == skipByteOrderMarks(text, recordStart, fieldStart));
  }

  /** Skips the marks that concatenated files have at the start of a record. */
  static int skipByteOrderMarks(byte[] text, int recordStart, int end) {
    int index = recordStart;
    while (end - index >= BYTE_ORDER_MARK.length
        && text[index] == BYTE_ORDER_MARK[0]
        && text[index + 1] == BYTE_ORDER_MARK[1]
        && text[index + 2] == BYTE_ORDER_MARK[2]) {
      index += BYTE_ORDER_MARK.length;
    }
    return index;
  }
}

package io.flipstore.input;

import static io.flipstore.input.CsvSyntax.QUOTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.row.ByteSearch;
import io.flipstore.input.row.Field;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the fields of each record of a split, and unescapes them in place. Not thread-safe. */
final class CsvTokenizer {
  static final int MAX_COLUMN_COUNT = 16_384;

  private final CsvSyntax syntax;
  private final byte[] text;
  private final int end;
  private int position;
  private long nextLine;
  private long line;
  private int[] fieldStarts = new int[16];
  private int[] fieldLengths = new int[16];
  private int fieldCount;
  private boolean isBlank;
  private @Nullable String problem;

  CsvTokenizer(CsvSyntax syntax, TextSplit split) {
    this.syntax = syntax;
    text = split.text();
    position = split.start();
    end = split.end();
    nextLine = split.firstLine();
  }

  /** Moves to the next record that has more than spaces and delimiters, or returns false. */
  boolean readRecord() {
    while (position < end) {
      line = nextLine++;
      fieldCount = 0;
      isBlank = true;
      problem = null;
      readField();
      while (position < end && text[position] == syntax.delimiter()) {
        position++;
        readField();
      }
      position = Lines.skipLineBreak(text, position, end);
      if (!isBlank) {
        return true;
      }
    }
    return false;
  }

  /** Returns the line on which the record starts. */
  long getLine() {
    return line;
  }

  /** Returns why the record's quoting is invalid, or null. */
  @Nullable String getProblem() {
    return problem;
  }

  int getFieldCount() {
    return fieldCount;
  }

  boolean isFieldEmpty(int index) {
    return fieldLengths[index] == 0;
  }

  /** Removes the last field if it is empty, and returns whether it was. */
  boolean removeEmptyLastField() {
    boolean isEmpty = isFieldEmpty(fieldCount - 1);
    if (isEmpty) {
      fieldCount--;
    }
    return isEmpty;
  }

  void copyField(int index, Field target) {
    target.setText(text, fieldStarts[index], fieldLengths[index]);
  }

  List<String> getFieldStrings() {
    return IntStream.range(0, fieldCount)
        .mapToObj(index -> new String(text, fieldStarts[index], fieldLengths[index], UTF_8))
        .toList();
  }

  TextSplit getRemainder() {
    return new TextSplit(text, position, end, nextLine);
  }

  private void readField() {
    int start = syntax.skipLeadingSpaces(text, position, end);
    if (start < end && text[start] == QUOTE && syntax.hasQuoting()) {
      readQuotedField(start + 1);
      return;
    }
    position = ByteSearch.findLineBreakOr(syntax.delimiter(), text, start, end);
    for (int index = start; isBlank && index < position; index++) {
      isBlank = text[index] == ' ' || text[index] == '\t';
    }
    addField(start, syntax.skipTrailingSpaces(text, start, position));
  }

  private void readQuotedField(int start) {
    isBlank = false;
    int contentEnd = ByteSearch.findLineBreakOr(QUOTE, text, start, end);
    int closingQuote = CsvSyntax.findClosingQuote(text, contentEnd, end);
    if (closingQuote == end) {
      problem = "a quote is not closed; if quotes are ordinary characters, pass --no-quotes";
      position = end;
      return;
    }
    if (contentEnd != closingQuote) {
      nextLine += Lines.countLineBreaks(text, contentEnd, closingQuote);
      contentEnd = unescapeQuotes(contentEnd, closingQuote);
    }
    addField(start, contentEnd);
    int expectedEnd = syntax.skipLeadingSpaces(text, closingQuote + 1, end);
    position = ByteSearch.findLineBreakOr(syntax.delimiter(), text, expectedEnd, end);
    if (position != expectedEnd) {
      problem =
          "text follows a closing quote; double the quotes inside a field, or check --delimiter, --trim and --no-quotes";
    }
  }

  private int unescapeQuotes(int start, int closingQuote) {
    int target = start;
    int source = start;
    while (source < closingQuote) {
      byte value = text[source];
      text[target++] = value;
      source += value == QUOTE ? 2 : 1;
    }
    return target;
  }

  private void addField(int start, int fieldEnd) {
    if (fieldCount == fieldStarts.length) {
      if (fieldCount == MAX_COLUMN_COUNT) {
        problem = "the row exceeds the limit of " + MAX_COLUMN_COUNT + " fields";
        return;
      }
      fieldStarts = Arrays.copyOf(fieldStarts, fieldCount * 2);
      fieldLengths = Arrays.copyOf(fieldLengths, fieldCount * 2);
    }
    fieldStarts[fieldCount] = start;
    fieldLengths[fieldCount++] = fieldEnd - start;
  }
}

package io.flipstore.input.csv;

import static io.flipstore.input.csv.CsvSyntax.BACKSLASH;
import static io.flipstore.input.csv.CsvSyntax.QUOTE;
import static io.flipstore.input.row.Header.MAX_COLUMN_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.row.ByteSearch;
import io.flipstore.input.row.Field;
import io.flipstore.input.text.Lines;
import io.flipstore.input.text.TextSplit;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the fields of each record of a split, and unescapes them in place. Not thread-safe. */
public final class CsvTokenizer {
  /** How a field was written. */
  enum FieldForm {
    UNQUOTED,
    QUOTED,
    /** Quoted, and also valid with backslash escapes, as a different value. */
    DOUBLED_BACKSLASHES,
    /** Quoted, with a line break. */
    MULTILINE
  }

  private final CsvSyntax syntax;
  private final byte[] text;
  private final int end;
  private int position;
  private long nextLine;
  private long line;
  private int[] fieldStarts = new int[16];
  private int[] fieldLengths = new int[16];
  private FieldForm[] fieldForms = new FieldForm[16];
  private int fieldCount;
  private int recordBytes;
  private boolean hasBackslashQuote;
  private boolean isBlank;
  private @Nullable String problem;

  public CsvTokenizer(CsvSyntax syntax, TextSplit split) {
    this.syntax = syntax;
    text = split.text();
    position = split.start();
    end = split.end();
    nextLine = split.firstLine();
  }

  /** Moves to the next record that has more than spaces and delimiters, or returns false. */
  boolean readRecord() {
    while (position < end) {
      readFields();
      if (!isBlank) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the next record that has more than spaces, or returns false. */
  public boolean readRecordOrDelimiters() {
    while (position < end) {
      readFields();
      if (!isBlank || fieldCount > 1) {
        return true;
      }
    }
    return false;
  }

  private void readFields() {
    position = CsvSyntax.skipByteOrderMarks(text, position, end);
    int recordStart = position;
    line = nextLine++;
    fieldCount = 0;
    isBlank = true;
    hasBackslashQuote = false;
    problem = null;
    readField();
    while (position < end && text[position] == syntax.delimiter()) {
      position++;
      readField();
    }
    recordBytes = position - recordStart;
    position = Lines.skipLineBreak(text, position, end);
  }

  /** Returns the line on which the record starts. */
  long getLine() {
    return line;
  }

  /** Returns the length of the record as it was written, without its line break. */
  int getRecordBytes() {
    return recordBytes;
  }

  /** Returns why the record's quoting is invalid, or null. */
  @Nullable String getProblem() {
    return problem;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Returns whether a backslash precedes a quote in a quoted field of the record. */
  boolean hasBackslashQuote() {
    return hasBackslashQuote;
  }

  FieldForm getFieldForm(int index) {
    return fieldForms[index];
  }

  boolean isUnquotedText(int index, byte[] expected) {
    return fieldLengths[index] == expected.length
        && fieldForms[index] == FieldForm.UNQUOTED
        && Arrays.equals(
            text,
            fieldStarts[index],
            fieldStarts[index] + expected.length,
            expected,
            0,
            expected.length);
  }

  boolean startsWith(int index, char asciiCharacter) {
    return !isFieldEmpty(index) && text[fieldStarts[index]] == asciiCharacter;
  }

  boolean containsDelimiter(int index) {
    int fieldEnd = fieldStarts[index] + fieldLengths[index];
    return ByteSearch.findByte(syntax.delimiter(), text, fieldStarts[index], fieldEnd) < fieldEnd;
  }

  /**
   * Decodes the field's {@link CsvEscape#POSTGRES} sequences, and returns whether all are valid.
   */
  boolean unescapePostgresField(int index) {
    int fieldEnd =
        CsvEscapes.unescapePostgres(
            syntax.delimiter(), text, fieldStarts[index], fieldStarts[index] + fieldLengths[index]);
    fieldLengths[index] = Math.max(0, fieldEnd - fieldStarts[index]);
    return fieldEnd >= 0;
  }

  boolean hasOnlyPostgresEscapes(int index) {
    return fieldForms[index] == FieldForm.UNQUOTED
        && CsvEscapes.hasOnlyPostgresEscapes(
            syntax.delimiter(), text, fieldStarts[index], fieldStarts[index] + fieldLengths[index]);
  }

  /** Returns whether a backslash precedes a delimiter of the record. */
  boolean hasBackslashDelimiter() {
    return IntStream.range(0, fieldCount - 1)
        .anyMatch(index ->
            fieldForms[index] == FieldForm.UNQUOTED
                && !isFieldEmpty(index)
                && text[fieldStarts[index] + fieldLengths[index] - 1] == BACKSLASH);
  }

  /** Compares a field with {@code name}, and ignores the case of ASCII letters. */
  boolean isName(int index, byte[] name) {
    if (fieldLengths[index] != name.length) {
      return false;
    }
    int offset = 0;
    while (offset < name.length
        && Character.toLowerCase(text[fieldStarts[index] + offset])
            == Character.toLowerCase(name[offset])) {
      offset++;
    }
    return offset == name.length;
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

  int getFieldStart(int index) {
    return fieldStarts[index];
  }

  int getFieldLength(int index) {
    return fieldLengths[index];
  }

  public List<String> getFieldStrings() {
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
    position = syntax.findFieldEnd(text, start, end);
    for (int index = start; isBlank && index < position; index++) {
      isBlank = text[index] == ' ' || text[index] == '\t';
    }
    addField(start, syntax.skipTrailingSpaces(text, start, position), FieldForm.UNQUOTED);
  }

  private void readQuotedField(int start) {
    isBlank = false;
    int firstSpecial = ByteSearch.findLineBreakOr(QUOTE, text, start, end);
    int closingQuote = syntax.findClosingQuote(text, start, firstSpecial, end);
    int firstBackslash = ByteSearch.findByte(BACKSLASH, text, start, closingQuote);
    boolean hasBackslash = firstBackslash < closingQuote;
    hasBackslashQuote |=
        hasBackslash
            && CsvEscapes.hasBackslashQuote(text, firstBackslash, Math.min(end, closingQuote + 1));
    if (closingQuote == end) {
      problem = "a quote is not closed; if quotes are ordinary characters, pass --no-quotes";
      position = end;
      return;
    }
    int lineBreakCount =
        firstSpecial == closingQuote ? 0 : Lines.countLineBreaks(text, firstSpecial, closingQuote);
    nextLine += lineBreakCount;
    FieldForm form = lineBreakCount > 0 ? FieldForm.MULTILINE : FieldForm.QUOTED;
    if (hasBackslash && CsvEscapes.hasOnlyDoubledBackslashes(text, start, closingQuote)) {
      form = FieldForm.DOUBLED_BACKSLASHES;
    }
    addField(
        start,
        syntax.escape() == CsvEscape.BACKSLASH
            ? CsvEscapes.unescapeQuoted(BACKSLASH, text, firstBackslash, closingQuote)
            : CsvEscapes.unescapeQuoted(QUOTE, text, firstSpecial, closingQuote),
        form);
    int expectedEnd = syntax.skipLeadingSpaces(text, closingQuote + 1, end);
    position = ByteSearch.findLineBreakOr(syntax.delimiter(), text, expectedEnd, end);
    if (position != expectedEnd) {
      problem =
          "text follows a closing quote; double the quotes inside a field, or check --delimiter, --trim and --no-quotes";
    }
  }

  private void addField(int start, int fieldEnd, FieldForm form) {
    if (fieldCount == fieldStarts.length) {
      if (fieldCount == MAX_COLUMN_COUNT) {
        problem = "the row exceeds the limit of " + MAX_COLUMN_COUNT + " fields";
        return;
      }
      fieldStarts = Arrays.copyOf(fieldStarts, fieldCount * 2);
      fieldLengths = Arrays.copyOf(fieldLengths, fieldCount * 2);
      fieldForms = Arrays.copyOf(fieldForms, fieldCount * 2);
    }
    // A comparison is cheaper than the write barrier of a store.
    if (fieldForms[fieldCount] != form) {
      fieldForms[fieldCount] = form;
    }
    fieldStarts[fieldCount] = start;
    fieldLengths[fieldCount++] = fieldEnd - start;
  }
}

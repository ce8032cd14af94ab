package io.flipstore.protocol.fields;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Visits the top-level members of a JSON object in UTF-8, without parsing their values. It checks
 * the object's own punctuation, and that strings and brackets end. Not thread-safe.
 */
public final class JsonMemberCursor {
  private static final int UNICODE_ESCAPE_BYTES = 6;
  private static final byte[] NULL_LITERAL = {'n', 'u', 'l', 'l'};

  final byte[] data;
  private final int end;
  private int offset;
  private boolean isStarted;
  private boolean isComplete;
  private boolean hasEscape;

  // The current member. The name's range excludes its quotes.
  int nameStart;
  int nameEnd;
  boolean isNameEscaped;
  int valueStart;
  int valueEnd;

  public JsonMemberCursor(byte[] data) {
    this(data, 0, data.length);
  }

  JsonMemberCursor(byte[] data, int offset, int length) {
    this.data = data;
    this.offset = offset;
    end = offset + length;
  }

  /** Returns false at the end of the object or of its valid part. Do not call it again then. */
  public boolean nextMember() {
    boolean isFirst = !isStarted;
    isStarted = true;
    if (isFirst && !tryConsume('{')) {
      return false;
    }
    if (tryConsume('}')) {
      skipWhitespace();
      isComplete = offset == end;
      return false;
    }
    if ((!isFirst && !tryConsume(',')) || !tryConsume('"')) {
      return false;
    }
    nameStart = offset;
    hasEscape = false;
    if (!trySkipString()) {
      return false;
    }
    nameEnd = offset - 1;
    isNameEscaped = hasEscape;
    if (!tryConsume(':')) {
      return false;
    }
    skipWhitespace();
    valueStart = offset;
    boolean isValid = trySkipValue();
    valueEnd = offset;
    return isValid;
  }

  /** After the last member, returns whether the data is exactly one object. */
  public boolean isObject() {
    return isComplete;
  }

  /** Returns the current member's name, with its escapes resolved. */
  public byte[] copyName() {
    return copyString(nameStart, nameEnd);
  }

  public boolean isNull() {
    return Arrays.equals(data, valueStart, valueEnd, NULL_LITERAL, 0, NULL_LITERAL.length);
  }

  /** Returns the text of a string, null for {@code null}, and any other value as JSON. */
  public byte @Nullable [] copyValue() {
    if (data[valueStart] == '"') {
      return copyString(valueStart + 1, valueEnd - 1);
    }
    return isNull() ? null : Arrays.copyOfRange(data, valueStart, valueEnd);
  }

  private boolean tryConsume(char expected) {
    skipWhitespace();
    boolean isMatch = offset < end && data[offset] == expected;
    if (isMatch) {
      offset++;
    }
    return isMatch;
  }

  private void skipWhitespace() {
    while (offset < end && isWhitespace(data[offset])) {
      offset++;
    }
  }

  /** Starts after the opening quote, and ends after the closing one. */
  private boolean trySkipString() {
    for (int index = offset; index < end; index++) {
      if (data[index] == '"') {
        offset = index + 1;
        return true;
      }
      if (data[index] == '\\') {
        hasEscape = true;
        index++;
      }
    }
    return false;
  }

  private boolean trySkipValue() {
    if (tryConsume('"')) {
      return trySkipString();
    }
    if (tryConsume('{') || tryConsume('[')) {
      return trySkipContainer();
    }
    while (offset < end && isLiteralByte(data[offset])) {
      offset++;
    }
    return offset > valueStart;
  }

  private boolean trySkipContainer() {
    int depth = 1;
    while (depth > 0 && offset < end) {
      byte next = data[offset++];
      if (next == '"' && !trySkipString()) {
        return false;
      }
      depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
    }
    return depth == 0;
  }

  /** Copies the content of a string. An invalid escape stays as it is. */
  private byte[] copyString(int start, int stringEnd) {
    int index = start;
    while (index < stringEnd && data[index] != '\\') {
      index++;
    }
    if (index == stringEnd) {
      return Arrays.copyOfRange(data, start, stringEnd);
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream(stringEnd - start);
    text.write(data, start, index - start);
    while (index < stringEnd) {
      int codeUnit = parseUnicodeEscape(index, stringEnd);
      int escapeIndex = data[index] == '\\' ? "\"\\/bfnrt".indexOf(data[index + 1]) : -1;
      if (codeUnit >= 0) {
        index += UNICODE_ESCAPE_BYTES;
        int nextUnit = parseUnicodeEscape(index, stringEnd);
        int codePoint = Character.isSurrogate((char) codeUnit) ? 0xFFFD : codeUnit;
        if (nextUnit >= 0 && Character.isSurrogatePair((char) codeUnit, (char) nextUnit)) {
          codePoint = Character.toCodePoint((char) codeUnit, (char) nextUnit);
          index += UNICODE_ESCAPE_BYTES;
        }
        text.writeBytes(Character.toString(codePoint).getBytes(UTF_8));
      } else if (escapeIndex >= 0) {
        text.write("\"\\/\b\f\n\r\t".charAt(escapeIndex));
        index += 2;
      } else {
        text.write(data[index++]);
      }
    }
    return text.toByteArray();
  }

  /** Returns the UTF-16 code unit of the escape at {@code index}, or -1 if there is none. */
  private int parseUnicodeEscape(int index, int stringEnd) {
    if (index + UNICODE_ESCAPE_BYTES > stringEnd || data[index] != '\\' || data[index + 1] != 'u') {
      return -1;
    }
    int codeUnit = 0;
    for (int digit = index + 2; digit < index + UNICODE_ESCAPE_BYTES; digit++) {
      if (!HexFormat.isHexDigit(data[digit])) {
        return -1;
      }
      codeUnit = (codeUnit << 4) | HexFormat.fromHexDigit(data[digit]);
    }
    return codeUnit;
  }

  private static boolean isWhitespace(byte value) {
    return value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t');
  }

  /** Accepts the bytes of numbers, {@code true}, {@code false} and {@code null}. */
  private static boolean isLiteralByte(byte value) {
    int letter = value | 0x20;
    return (value >= '0' && value <= '9')
        || (letter >= 'a' && letter <= 'z')
        || value == '-'
        || value == '+'
        || value == '.';
  }
}

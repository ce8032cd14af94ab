package io.flipstore.input.row;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The form of a field's stored text. Unlike {@link ColumnType} it needs no schema, so it also shows
 * that a producer of CSV has converted a column. Manifests store the names.
 */
enum ValueForm {
  /** Null, empty, or a text that producers write for a missing value. */
  MISSING,
  INTEGER,
  ZERO_PADDED_INTEGER,
  /** A number with a decimal point or a signed exponent. */
  FRACTIONAL,
  /** A key such as {@code 1001.0} or {@code 1.2E+15}. In a value column it is FRACTIONAL. */
  INTEGER_AS_FLOAT,
  DATE,
  TIMESTAMP,
  /** A list, struct or map. */
  NESTED,
  /** Bytes with a control character. */
  BINARY,
  TEXT;

  private static final int MAX_INSPECTED_BYTES = 48;
  private static final int MAX_MISSING_TEXT_BYTES = 4;
  private static final int DATE_BYTES = "2000-01-01".length();
  private static final Pattern INTEGER_AS_FLOAT_PATTERN =
      Pattern.compile("-?(\\d+\\.0+|\\d([.,]\\d+)?[eE]\\+?\\d+)");
  private static final List<String> MISSING_TEXTS =
      List.of(
          "", "NaN", "nan", "NaT", "NA", "<NA>", "N/A", "#N/A", "NULL", "null", "None", "\\N", "[]",
          "{}");
  private static final long[] PACKED_MISSING_TEXTS =
      MISSING_TEXTS.stream()
          .mapToLong(text -> packText(text.getBytes(US_ASCII), 0, text.length()))
          .toArray();

  /** By first byte, whether a field that is not binary can have another form than TEXT. */
  private static final boolean[] NEEDS_INSPECTION = listInspectedBytes();

  String getStoredName() {
    return name().toLowerCase(Locale.ROOT);
  }

  static ValueForm classifyKey(Field key) {
    ValueForm form = classifyField(key);
    return form == FRACTIONAL
            && key.length <= MAX_INSPECTED_BYTES
            && INTEGER_AS_FLOAT_PATTERN
                .matcher(new String(key.array, key.offset, key.length, US_ASCII))
                .matches()
        ? INTEGER_AS_FLOAT
        : form;
  }

  static ValueForm classifyField(Field field) {
    if (field.isLong) {
      return INTEGER;
    }
    if (field.length > 0
        && field.type != Field.Type.BINARY
        && !NEEDS_INSPECTION[field.array[field.offset] & 0xFF]) {
      return TEXT;
    }
    return inspectField(field);
  }

  private static boolean[] listInspectedBytes() {
    boolean[] isInspected = new boolean[1 << Byte.SIZE];
    "+-0123456789[{".chars().forEach(firstByte -> isInspected[firstByte] = true);
    MISSING_TEXTS.stream()
        .filter(text -> !text.isEmpty())
        .forEach(text -> isInspected[text.charAt(0)] = true);
    return isInspected;
  }

  private static ValueForm inspectField(Field field) {
    byte[] text = field.array;
    int start = field.offset;
    int end = start + Math.min(field.length, MAX_INSPECTED_BYTES);
    int digitsStart = skipSign(text, start, end);
    int digitsEnd = skipDigits(text, digitsStart, end);
    if (digitsEnd == digitsStart) {
      if (field.length <= MAX_MISSING_TEXT_BYTES && isMissing(text, start, end)) {
        return MISSING;
      }
      if (field.type == Field.Type.JSON && (text[start] == '{' || text[start] == '[')) {
        return NESTED;
      }
    } else if (digitsEnd == end) {
      return text[digitsStart] == '0' && end - digitsStart > 1 ? ZERO_PADDED_INTEGER : INTEGER;
    } else if (isFraction(text, digitsEnd, end)) {
      return FRACTIONAL;
    } else if (digitsEnd == start + 4
        && end - start >= DATE_BYTES
        && text[digitsEnd] == '-'
        && text[digitsEnd + 3] == '-') {
      return end - start == DATE_BYTES ? DATE : TIMESTAMP;
    }
    return field.type == Field.Type.BINARY && hasControlCharacter(text, start, end) ? BINARY : TEXT;
  }

  private static boolean isMissing(byte[] text, int start, int end) {
    long packed = packText(text, start, end);
    for (long missingText : PACKED_MISSING_TEXTS) {
      if (missingText == packed) {
        return true;
      }
    }
    return false;
  }

  /** Returns a number that identifies a text of up to seven bytes. */
  private static long packText(byte[] text, int start, int end) {
    long packed = 1;
    for (int index = start; index < end; index++) {
      packed = packed << Byte.SIZE | Byte.toUnsignedLong(text[index]);
    }
    return packed;
  }

  /** An exponent alone needs a sign, because {@code 12e4} is more often a hexadecimal id. */
  private static boolean isFraction(byte[] text, int start, int end) {
    int index = text[start] == '.' || text[start] == ',' ? skipDigits(text, start + 1, end) : start;
    if (index < end && (text[index] == 'e' || text[index] == 'E')) {
      int exponentStart = skipSign(text, index + 1, end);
      return (index > start || exponentStart > index + 1)
          && skipDigits(text, exponentStart, end) == end;
    }
    // Without an exponent, a comma more often separates a list.
    return index == end && text[start] == '.';
  }

  private static boolean hasControlCharacter(byte[] text, int start, int end) {
    int index = start;
    while (index < end && Byte.toUnsignedInt(text[index]) >= ' ') {
      index++;
    }
    return index < end;
  }

  private static int skipSign(byte[] text, int start, int end) {
    return start < end && (text[start] == '-' || text[start] == '+') ? start + 1 : start;
  }

  private static int skipDigits(byte[] text, int start, int end) {
    int index = start;
    while (index < end && text[index] >= '0' && text[index] <= '9') {
      index++;
    }
    return index;
  }
}

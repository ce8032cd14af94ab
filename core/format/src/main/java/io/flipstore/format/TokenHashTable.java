package io.flipstore.format;

import java.util.Arrays;

/**
 * Finds the token that {@link ValueTokenizer#findToken} would, in fewer instructions, if its first
 * bytes identify it. That holds for most tokens of a row's columns. See journal/builder.md.
 *
 * <p>A token's slot is the hash of its context and of its first three bytes, or of both bytes of a
 * shorter one. A search tries three, two and one bytes, and so meets the longest match first. Not
 * modified after the constructor of {@link ValueEncoder}.
 *
 * <pre>
 * match   bits 0-7 length   8-19 next context   20-31 tag   32-63 the caller's code
 * record  the match, then the token's first, middle and last 8 bytes, which may overlap
 * </pre>
 */
final class TokenHashTable {
  /** The result if the caller must ask the tokenizer. */
  static final long UNKNOWN = 0;

  private static final int MAX_TOKEN_BYTES = 3 * Long.BYTES;
  private static final int SLOTS_PER_TOKEN = 16;
  private static final int HASH_MULTIPLIER = 0x9E3779B1;
  private static final int RECORD_WORDS = 4;
  private static final int CONTEXT_SHIFT = 8;
  private static final int CONTEXT_MASK = 0xFFF;
  private static final int TAG_SHIFT = 20;

  // Any other slot holds a token. The tokens with these numbers are escaped, and are never added.
  private static final char EMPTY = 0;
  private static final char AMBIGUOUS = 1;

  private final char[] slots;
  private final int hashShift;
  private final long[] records;
  private final char[] singleByteSlots;

  TokenHashTable(int contextCount, int tokenCount) {
    int slotBits = Bytes.getBitWidth(SLOTS_PER_TOKEN * tokenCount);
    slots = new char[1 << slotBits];
    hashShift = Integer.SIZE - slotBits;
    records = new long[RECORD_WORDS * tokenCount];
    singleByteSlots = new char[contextCount * Alphabet.BYTE_VALUE_COUNT];
  }

  /**
   * Every token of a context must be added, apart from the escape.
   *
   * @param isFinal whether the tokenizer always selects the token when it is the longest match
   */
  void addToken(int context, int token, byte[] text, int nextContext, int code, boolean isFinal) {
    byte[] paddedText = Arrays.copyOf(text, text.length + Bytes.PADDING);
    long word = Bytes.getLong(paddedText, 0);
    int hashedBytes = Math.min(text.length, 3);
    char[] table = hashedBytes == 1 ? singleByteSlots : slots;
    int slotIndex =
        hashedBytes == 1
            ? getSingleByteIndex(context, word)
            : hashPrefix(context, word, hashedBytes);
    if (table[slotIndex] != EMPTY || text.length > MAX_TOKEN_BYTES || !isFinal) {
      table[slotIndex] = AMBIGUOUS;
      return;
    }
    table[slotIndex] = (char) token;
    int index = RECORD_WORDS * token;
    int lowerHalf =
        (getTag(context, hashedBytes) << TAG_SHIFT) | (nextContext << CONTEXT_SHIFT) | text.length;
    records[index] = ((long) code << Integer.SIZE) | Integer.toUnsignedLong(lowerHalf);
    records[index + 1] = word;
    if (text.length > Long.BYTES) {
      records[index + 2] = Bytes.getLong(paddedText, getMiddleOffset(text.length));
      records[index + 3] = Bytes.getLong(paddedText, text.length - Long.BYTES);
    }
  }

  /** Returns a match, or {@link #UNKNOWN}. {@code value} needs {@link Bytes#PADDING}. */
  long findMatch(int context, byte[] value, int offset, int end) {
    long word = Bytes.getLong(value, offset);
    int token = slots[hashPrefix(context, word, 3)];
    if (token == AMBIGUOUS) {
      return UNKNOWN;
    }
    if (token != EMPTY) {
      long match = records[RECORD_WORDS * token];
      if (isCandidate(match, getTag(context, 3), end - offset)
          && hasText(token, getLength(match), word, value, offset)) {
        return match;
      }
    }
    token = slots[hashPrefix(context, word, 2)];
    if (token == AMBIGUOUS) {
      return UNKNOWN;
    }
    if (token != EMPTY) {
      long match = records[RECORD_WORDS * token];
      if (isCandidate(match, getTag(context, 2), end - offset)
          && (char) word == records[RECORD_WORDS * token + 1]) {
        return match;
      }
    }
    // The records of EMPTY and AMBIGUOUS are UNKNOWN.
    return records[RECORD_WORDS * singleByteSlots[getSingleByteIndex(context, word)]];
  }

  static int getLength(long match) {
    return (int) match & 0xFF;
  }

  static int getNextContext(long match) {
    return ((int) match >>> CONTEXT_SHIFT) & CONTEXT_MASK;
  }

  static int getCode(long match) {
    return (int) (match >>> Integer.SIZE);
  }

  private static boolean isCandidate(long match, int tag, int maxLength) {
    return (int) match >>> TAG_SHIFT == tag && getLength(match) <= maxLength;
  }

  private boolean hasText(int token, int length, long firstWord, byte[] value, int offset) {
    int index = RECORD_WORDS * token;
    long difference = firstWord ^ records[index + 1];
    if (length <= Long.BYTES) {
      // The shift keeps the token's bytes.
      return difference << (-length * Byte.SIZE) == 0;
    }
    difference |= Bytes.getLong(value, offset + getMiddleOffset(length)) ^ records[index + 2];
    difference |= Bytes.getLong(value, offset + length - Long.BYTES) ^ records[index + 3];
    return difference == 0;
  }

  private int hashPrefix(int context, long word, int hashedBytes) {
    int prefix = (int) (word & Bytes.getMask(hashedBytes * Byte.SIZE));
    return ((prefix ^ Integer.reverseBytes(getTag(context, hashedBytes))) * HASH_MULTIPLIER)
        >>> hashShift;
  }

  /** Distinguishes tokens of other contexts and lengths that have the same hash. */
  private static int getTag(int context, int hashedBytes) {
    return 4 * context + hashedBytes;
  }

  private static int getSingleByteIndex(int context, long word) {
    return context * Alphabet.BYTE_VALUE_COUNT + ((int) word & 0xFF);
  }

  private static int getMiddleOffset(int length) {
    return (length - Long.BYTES) >>> 1;
  }
}

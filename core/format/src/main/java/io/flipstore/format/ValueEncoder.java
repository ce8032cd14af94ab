package io.flipstore.format;

import java.util.List;

/** Encodes values with a {@link ValueDictionary}. Immutable. */
final class ValueEncoder {
  /** The result for a value that must be stored raw. */
  static final int NOT_ENCODED = -1;

  private static final int CODE_SHIFT = 5;

  private final ValueTokenizer tokenizer;
  private final TokenHashTable hashTable;

  // Each entry is a code, shifted by CODE_SHIFT, plus its length in bits.
  private final int[] codesByToken;
  private final int[] escapesByContext;

  /**
   * By context and byte, the code of a byte that starts no other token, or 0. A run of such bytes,
   * as in an identifier, then needs no search, and no load depends on another.
   */
  private final int[] singleByteCodes;

  ValueEncoder(List<SymbolTable> tables) {
    tokenizer = new ValueTokenizer(tables);
    codesByToken = new int[tokenizer.getTokenCount()];
    escapesByContext = new int[tables.size()];
    singleByteCodes = new int[tables.size() * Alphabet.BYTE_VALUE_COUNT];
    hashTable = new TokenHashTable(tables.size(), tokenizer.getTokenCount());
    int token = 0;
    for (; token < tokenizer.getEscapedCount(); token++) {
      codesByToken[token] = (token << CODE_SHIFT) | tokenizer.getSymbol(token).codeBits();
    }
    for (int context = 0; context < tables.size(); context++) {
      int escapeToken = token;
      for (int code : tables.get(context).assignCodes()) {
        codesByToken[token] = (code << CODE_SHIFT) | tokenizer.getSymbol(token).codeBits();
        token++;
      }
      escapesByContext[context] = codesByToken[escapeToken];
      addSingleByteCodes(context, escapeToken + 1, token);
      addHashedTokens(tables, context, escapeToken + 1, token);
    }
  }

  /**
   * Encodes the first {@code length} bytes of {@code value}. Both arrays need {@link
   * Bytes#PADDING}.
   *
   * @return the encoded length, or {@link #NOT_ENCODED} unless that is less than {@code length}
   */
  int tryEncode(byte[] value, int length, byte[] destination, int destinationOffset) {
    int maxOffset = destinationOffset + length - 2;
    int outputOffset = destinationOffset;
    long pendingBits = 0;
    int pendingBitCount = 0;
    int context = 0;
    for (int offset = 0; offset < length && outputOffset <= maxOffset; ) {
      int entry = getSingleByteCode(context, value[offset]);
      long match;
      if (entry != 0) {
        // Four codes fit in the pending bits, so a run needs one store for four bytes.
        int second = getSingleByteCode(context, value[offset + 1]);
        int third = getSingleByteCode(context, value[offset + 2]);
        int fourth = getSingleByteCode(context, value[offset + 3]);
        if (second != 0 && third != 0 && fourth != 0 && offset + 3 < length) {
          pendingBits |= getCode(entry) << pendingBitCount;
          pendingBitCount += getCodeBits(entry);
          pendingBits |= getCode(second) << pendingBitCount;
          pendingBitCount += getCodeBits(second);
          pendingBits |= getCode(third) << pendingBitCount;
          pendingBitCount += getCodeBits(third);
          entry = fourth;
          offset += 3;
        }
        offset++;
      } else if (context != 0
          && (match = hashTable.findMatch(context, value, offset, length))
              != TokenHashTable.UNKNOWN) {
        // Context 0 has the values without members, whose tokens often share their first bytes.
        entry = TokenHashTable.getCode(match);
        offset += TokenHashTable.getLength(match);
        context = TokenHashTable.getNextContext(match);
      } else {
        int token = tokenizer.findToken(context, value, offset, length);
        if (token < tokenizer.getEscapedCount()) {
          pendingBits |= getCode(escapesByContext[context]) << pendingBitCount;
          pendingBitCount += getCodeBits(escapesByContext[context]);
        }
        entry = codesByToken[token];
        offset += tokenizer.getLength(token);
        context = tokenizer.getNextContext(context, token);
      }
      pendingBits |= getCode(entry) << pendingBitCount;
      pendingBitCount += getCodeBits(entry);
      Bytes.putLong(destination, outputOffset, pendingBits);
      outputOffset += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
    if (outputOffset > maxOffset) {
      return NOT_ENCODED;
    }
    destination[outputOffset] = (byte) (pendingBits | (1L << pendingBitCount));
    return outputOffset + 1 - destinationOffset;
  }

  private int getSingleByteCode(int context, byte value) {
    return singleByteCodes[context * Alphabet.BYTE_VALUE_COUNT + (value & 0xFF)];
  }

  private void addSingleByteCodes(int context, int firstToken, int endToken) {
    int[] tokenCounts = new int[Alphabet.BYTE_VALUE_COUNT];
    for (int token = firstToken; token < endToken; token++) {
      byte[] text = tokenizer.getSymbol(token).text();
      if (text.length > 0 && !tokenizer.startsPrefix(text[0])) {
        boolean isSingle = tokenCounts[text[0] & 0xFF]++ == 0 && tokenizer.getLength(token) == 1;
        singleByteCodes[context * Alphabet.BYTE_VALUE_COUNT + (text[0] & 0xFF)] =
            isSingle ? codesByToken[token] : 0;
      }
    }
  }

  private void addHashedTokens(
      List<SymbolTable> tables, int context, int firstToken, int endToken) {
    for (int token = firstToken; token < endToken; token++) {
      SymbolTable.Symbol symbol = tokenizer.getSymbol(token);
      byte[] text = symbol.expandText(tables);
      hashTable.addToken(
          context,
          token,
          text,
          tokenizer.getNextContext(context, token),
          codesByToken[token],
          /* isFinal= */ symbol.nextContext() != 0 || !tokenizer.startsPrefix(text[0]));
    }
  }

  private static long getCode(long entry) {
    return entry >>> CODE_SHIFT;
  }

  private static int getCodeBits(int entry) {
    return entry & ((1 << CODE_SHIFT) - 1);
  }
}

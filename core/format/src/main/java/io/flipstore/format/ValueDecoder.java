package io.flipstore.format;

import io.flipstore.format.SymbolTable.Symbol;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Decodes values of a {@link ValueDictionary}, with one table lookup per symbol. Immutable.
 *
 * <pre>
 * entry    bits 0-3 code length   4-12 text length   13-36 next context   37-63 text offset
 * context  bits 0-3 width of its table's index       4-23 offset of that table in the entries
 * </pre>
 *
 * An escape has text length 0. An entry that no code maps to is 0.
 */
final class ValueDecoder {
  /** The result for bytes that no encoder has written. */
  static final int MALFORMED = -1;

  private static final int WIDTH_MASK = 15;
  private static final int LENGTH_SHIFT = 4;
  private static final int LENGTH_MASK = 511;
  private static final int CONTEXT_SHIFT = 13;
  private static final int CONTEXT_MASK = (1 << 24) - 1;
  private static final int TEXT_SHIFT = 37;
  private static final int TABLE_SHIFT = 4;

  private final long[] entries;
  private final long[] escapedEntries;
  private final byte[] texts;
  private final int initialContext;

  ValueDecoder(List<SymbolTable> tables) {
    int[] contexts = new int[tables.size()];
    int entryCount = 0;
    for (int index = 0; index < contexts.length; index++) {
      int width =
          tables.get(index).symbols().stream().mapToInt(Symbol::codeBits).max().orElseThrow();
      contexts[index] = (entryCount << TABLE_SHIFT) | width;
      entryCount += 1 << width;
    }
    initialContext = contexts[0];
    entries = new long[entryCount];
    ByteArrayOutputStream allTexts = new ByteArrayOutputStream();
    for (int index = 0; index < contexts.length; index++) {
      int context = contexts[index];
      int[] codes = tables.get(index).assignCodes();
      for (int symbolIndex = 0; symbolIndex < codes.length; symbolIndex++) {
        Symbol symbol = tables.get(index).symbols().get(symbolIndex);
        long entry = createEntry(symbol, context, contexts, tables, allTexts);
        for (int bits = codes[symbolIndex];
            bits < 1 << (context & WIDTH_MASK);
            bits += 1 << symbol.codeBits()) {
          entries[(context >>> TABLE_SHIFT) + bits] = entry;
        }
      }
    }
    List<Symbol> escaped = ValueDictionary.listEscapedSymbols(tables.size());
    escapedEntries = new long[1 << escaped.get(0).codeBits()];
    for (int index = 0; index < escaped.size(); index++) {
      escapedEntries[index] = createEntry(escaped.get(index), 0, contexts, tables, allTexts);
    }
    allTexts.writeBytes(new byte[Bytes.PADDING]);
    texts = allTexts.toByteArray();
  }

  /**
   * Decodes {@code length} stored bytes to the start of the little-endian {@code destination},
   * which holds {@link Alphabet#MAX_FIELD_BYTES}. Both buffers need {@link Bytes#PADDING}.
   *
   * @return the length of the value, or {@link #MALFORMED}
   */
  int decodeValue(ByteBuffer source, int offset, int length, ByteBuffer destination) {
    int lastByte = length == 0 ? 0 : source.get(offset + length - 1) & 0xFF;
    if (lastByte == 0) {
      return MALFORMED;
    }
    int bitCount = (length - 1) * Byte.SIZE + Bytes.getBitWidth(lastByte) - 1;
    int bitOffset = 0;
    int valueLength = 0;
    int context = initialContext;
    while (bitOffset < bitCount) {
      int bits = (int) Bytes.getBits(source, offset, bitOffset);
      long entry = entries[(context >>> TABLE_SHIFT) + (bits & ~(-1 << (context & WIDTH_MASK)))];
      int codeBits = (int) entry & WIDTH_MASK;
      if (getTextLength(entry) == 0) {
        entry =
            codeBits == 0 ? 0 : escapedEntries[(bits >>> codeBits) & (escapedEntries.length - 1)];
        if (entry == 0) {
          return MALFORMED;
        }
        codeBits += (int) entry & WIDTH_MASK;
        entry |= getNextContext(entry) == 0 ? (long) context << CONTEXT_SHIFT : 0;
      }
      bitOffset += codeBits;
      context = getNextContext(entry);
      int textLength = getTextLength(entry);
      if (valueLength + textLength > Alphabet.MAX_FIELD_BYTES) {
        return MALFORMED;
      }
      int textOffset = (int) (entry >>> TEXT_SHIFT);
      int index = 0;
      do {
        destination.putLong(valueLength + index, Bytes.getLong(texts, textOffset + index));
        index += Long.BYTES;
      } while (index < textLength);
      valueLength += textLength;
    }
    return bitOffset == bitCount ? valueLength : MALFORMED;
  }

  long getMemoryBytes() {
    return (long) (entries.length + escapedEntries.length) * Long.BYTES + texts.length;
  }

  private static long createEntry(
      Symbol symbol,
      int currentContext,
      int[] contexts,
      List<SymbolTable> tables,
      ByteArrayOutputStream texts) {
    long textOffset = texts.size();
    byte[] text = symbol.expandText(tables);
    texts.writeBytes(text);
    long nextContext = symbol.nextContext() == 0 ? currentContext : contexts[symbol.nextContext()];
    return (textOffset << TEXT_SHIFT)
        | (nextContext << CONTEXT_SHIFT)
        | ((long) text.length << LENGTH_SHIFT)
        | symbol.codeBits();
  }

  private static int getTextLength(long entry) {
    return ((int) entry >>> LENGTH_SHIFT) & LENGTH_MASK;
  }

  private static int getNextContext(long entry) {
    return (int) (entry >>> CONTEXT_SHIFT) & CONTEXT_MASK;
  }
}

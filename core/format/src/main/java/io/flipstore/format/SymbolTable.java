package io.flipstore.format;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One context of a {@link ValueDictionary}: the symbols that can follow {@code prefix}, with the
 * lengths of their canonical prefix codes. Symbol 0 is the escape.
 *
 * <pre>
 * table   prefix length u8, prefix, symbol count u16, symbols
 * symbol  next context * 16 + code length in bits u16, text length u8, text
 * </pre>
 *
 * @param prefix the bytes that select this context, such as a JSON member's name; empty for the
 *     initial context
 */
@SuppressWarnings("ArrayRecordComponent") // Tables are compared in their serialized form.
record SymbolTable(byte[] prefix, List<Symbol> symbols) {
  static final int MAX_SYMBOL_COUNT = 4096;
  static final int MAX_TEXT_BYTES = 255;
  static final int MAX_CODE_BITS = 12;

  /** The bytes of a serialized symbol, apart from its text. */
  static final int SYMBOL_HEADER_BYTES = 3;

  private static final int NEXT_CONTEXT_SHIFT = 4;

  /**
   * Stands for {@code text}, followed by the prefix of {@code nextContext}.
   *
   * @param nextContext 0 if the context does not change
   */
  record Symbol(byte[] text, int nextContext, int codeBits) {
    boolean isEscape() {
      return text.length == 0 && nextContext == 0;
    }

    /** Returns the bytes that the symbol stands for. */
    byte[] expandText(List<SymbolTable> tables) {
      byte[] suffix = tables.get(nextContext).prefix;
      byte[] bytes = Arrays.copyOf(text, text.length + suffix.length);
      System.arraycopy(suffix, 0, bytes, text.length, suffix.length);
      return bytes;
    }
  }

  /** Bounds a decoding table to 8 entries per symbol. */
  static int getMaxCodeBits(int symbolCount) {
    return Math.min(MAX_CODE_BITS, Bytes.getBitWidth(symbolCount) + 2);
  }

  /** Throws {@link IllegalArgumentException} unless every code and context is valid. */
  static SymbolTable readFrom(ByteBuffer source, int contextCount) {
    byte[] prefix = readText(source);
    int symbolCount = checkRange("symbol count", source.getChar(), 1, MAX_SYMBOL_COUNT);
    List<Symbol> symbols = new ArrayList<>();
    int codeSpace = 0;
    for (int index = 0; index < symbolCount; index++) {
      int header = source.getChar();
      int codeBits = header & ((1 << NEXT_CONTEXT_SHIFT) - 1);
      Symbol symbol =
          new Symbol(
              readText(source),
              checkRange("next context", header >>> NEXT_CONTEXT_SHIFT, 0, contextCount - 1),
              checkRange("code length", codeBits, 1, getMaxCodeBits(symbolCount)));
      if (symbol.isEscape() != (index == 0)) {
        throw new IllegalArgumentException("only symbol 0 of a context must be the escape");
      }
      codeSpace += 1 << (MAX_CODE_BITS - codeBits);
      symbols.add(symbol);
    }
    checkRange("code space", codeSpace, 0, 1 << MAX_CODE_BITS);
    return new SymbolTable(prefix, symbols);
  }

  static int checkRange(String field, int actual, int minimum, int maximum) {
    if (actual < minimum || actual > maximum) {
      throw new IllegalArgumentException(
          "%s of the dictionary is %d, expected %d to %d"
              .formatted(field, actual, minimum, maximum));
    }
    return actual;
  }

  static void writeUnsignedShort(ByteArrayOutputStream destination, int value) {
    destination.write(value);
    destination.write(value >>> Byte.SIZE);
  }

  void writeTo(ByteArrayOutputStream destination) {
    writeText(destination, prefix);
    writeUnsignedShort(destination, symbols.size());
    for (Symbol symbol : symbols) {
      writeUnsignedShort(destination, (symbol.nextContext << NEXT_CONTEXT_SHIFT) | symbol.codeBits);
      writeText(destination, symbol.text);
    }
  }

  /** Returns the code of each symbol, with its first bit lowest. */
  int[] assignCodes() {
    return PrefixCodes.assignCodes(symbols.stream().mapToInt(Symbol::codeBits).toArray());
  }

  private static byte[] readText(ByteBuffer source) {
    byte[] text = new byte[source.get() & 0xFF];
    source.get(text);
    return text;
  }

  private static void writeText(ByteArrayOutputStream destination, byte[] text) {
    destination.write(text.length);
    destination.writeBytes(text);
  }
}

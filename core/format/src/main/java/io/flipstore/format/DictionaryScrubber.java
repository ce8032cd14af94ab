package io.flipstore.format;

import io.flipstore.format.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Removes from an inherited dictionary the strings that the new build may no longer contain, so
 * that a purge leaves nothing of deleted rows. A removed symbol keeps its code, with a placeholder
 * as its text. Values that did not use it then keep their stored bytes, and the patches stay small.
 */
final class DictionaryScrubber {
  /** UTF-8 text never has this byte. */
  private static final byte[] PLACEHOLDER = {(byte) 0xFF};

  private DictionaryScrubber() {}

  /** Returns a dictionary in which every string of several bytes occurs in {@code values}. */
  static ValueDictionary scrubDictionary(ValueDictionary dictionary, List<byte[]> values) {
    if (dictionary.isEmpty()) {
      return dictionary;
    }
    List<SymbolTable> tables = dictionary.parseTables();
    ValueTokenizer tokenizer = new ValueTokenizer(tables);
    BitSet usedTokens = new BitSet();
    BitSet usedContexts = new BitSet();
    usedContexts.set(0);
    for (byte[] value : values) {
      tokenizer.visitTokens(
          Arrays.copyOf(value, value.length + Bytes.PADDING),
          (context, token) -> {
            usedTokens.set(token);
            usedContexts.set(tokenizer.getNextContext(context, token));
          });
    }
    List<SymbolTable> scrubbed = new ArrayList<>();
    int token = tokenizer.getEscapedCount();
    for (SymbolTable table : tables) {
      List<Symbol> symbols = new ArrayList<>();
      for (Symbol symbol : table.symbols()) {
        boolean isKept = usedTokens.get(token++) || symbol.text().length <= 1;
        symbols.add(isKept ? symbol : new Symbol(PLACEHOLDER, 0, symbol.codeBits()));
      }
      scrubbed.add(
          new SymbolTable(
              usedContexts.get(scrubbed.size()) ? table.prefix() : PLACEHOLDER, symbols));
    }
    return ValueDictionary.of(scrubbed);
  }
}

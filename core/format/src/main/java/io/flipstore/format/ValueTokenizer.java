package io.flipstore.format;

import io.flipstore.format.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits values into tokens by longest match. Tokens are numbered: first the {@link
 * ValueDictionary#listEscapedSymbols escaped symbols}, then the symbols of each context in order.
 * Immutable.
 */
final class ValueTokenizer {
  @FunctionalInterface
  interface TokenVisitor {
    void visitToken(int context, int token);
  }

  private final List<Symbol> symbols;
  private final int escapedCount;
  private final int[] lengths;
  private final int[] nextContexts;
  private final boolean[] startsPrefix = new boolean[Alphabet.BYTE_VALUE_COUNT];

  /** Tree 0 has the prefixes, and each later one the symbols of a context. */
  private final ByteTrie trie;

  ValueTokenizer(List<SymbolTable> tables) {
    symbols = new ArrayList<>(ValueDictionary.listEscapedSymbols(tables.size()));
    escapedCount = symbols.size();
    List<List<ByteTrie.Entry>> trees = new ArrayList<>();
    trees.add(listEntries(tables, Alphabet.BYTE_VALUE_COUNT));
    trees.get(0).forEach(prefix -> startsPrefix[prefix.key()[0] & 0xFF] = true);
    for (SymbolTable table : tables) {
      int escapeToken = symbols.size();
      symbols.addAll(table.symbols());
      trees.add(listEntries(tables, escapeToken + 1));
    }
    trie = new ByteTrie(trees);
    lengths = symbols.stream().mapToInt(symbol -> symbol.expandText(tables).length).toArray();
    nextContexts = symbols.stream().mapToInt(Symbol::nextContext).toArray();
  }

  /** Returns the token at {@code offset}. {@code value} needs {@link Bytes#PADDING}. */
  int findToken(int context, byte[] value, int offset, int end) {
    int token = trie.findLongestMatch(context + 1, value, offset, end);
    if (token == ByteTrie.NO_MATCH) {
      token = value[offset] & 0xFF;
    }
    if (startsPrefix(value[offset]) && nextContexts[token] == 0) {
      // After a missing or reordered member, an escape still selects the next one's context.
      int prefixToken = trie.findLongestMatch(0, value, offset, end);
      if (prefixToken != ByteTrie.NO_MATCH && lengths[prefixToken] > lengths[token]) {
        return prefixToken;
      }
    }
    return token;
  }

  /** Visits the tokens of a value that is followed by exactly {@link Bytes#PADDING}. */
  void visitTokens(byte[] paddedValue, TokenVisitor visitor) {
    int context = 0;
    for (int offset = 0, end = paddedValue.length - Bytes.PADDING; offset < end; ) {
      int token = findToken(context, paddedValue, offset, end);
      visitor.visitToken(context, token);
      offset += lengths[token];
      context = getNextContext(context, token);
    }
  }

  boolean startsPrefix(byte firstByte) {
    return startsPrefix[firstByte & 0xFF];
  }

  int getLength(int token) {
    return lengths[token];
  }

  int getNextContext(int context, int token) {
    return nextContexts[token] == 0 ? context : nextContexts[token];
  }

  Symbol getSymbol(int token) {
    return symbols.get(token);
  }

  int getTokenCount() {
    return lengths.length;
  }

  /** Returns the number of tokens that are stored after an escape. */
  int getEscapedCount() {
    return escapedCount;
  }

  private List<ByteTrie.Entry> listEntries(List<SymbolTable> tables, int firstToken) {
    List<ByteTrie.Entry> entries = new ArrayList<>();
    for (int token = firstToken; token < symbols.size(); token++) {
      entries.add(new ByteTrie.Entry(symbols.get(token).expandText(tables), token));
    }
    return entries;
  }
}

package io.flipstore.format;

import io.flipstore.format.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Learns a {@link ValueDictionary} from sample values. The result depends only on the arguments.
 *
 * <p>Each context starts with the single bytes and member prefixes that occur in it. Each round
 * tokenizes the sample, drops the symbols that it hardly used, and joins adjacent symbols if that
 * saves more bits than the new symbol takes to store. Independent bytes, such as those of a random
 * identifier, are therefore not joined. The code lengths follow from the last round's counts.
 */
final class DictionaryTrainer {
  /** A round can double the length of a symbol. */
  private static final int ROUND_COUNT = 16;

  /** The bits that one symbol fewer in a value is worth, for its coding time and rounded length. */
  private static final double TOKEN_BITS = 0.1;

  private static final int MIN_USE_COUNT = 4;

  /** A join waits for a later round while another in its context saves this many times more. */
  private static final int MAX_GAIN_RATIO = 4;

  private static final int TOKEN_SHIFT = 16;

  private record Join(int context, Symbol symbol, double gainBits) {}

  private final List<byte[]> paddedValues;
  private final double storageWeight;
  private final int[] pairs;
  private List<SymbolTable> tables = new ArrayList<>();

  // The results of tokenizing the sample with the current tables.
  private int[] countsByToken = new int[0];
  private int[] contextsByToken = new int[0];
  private int[] totalsByContext = new int[0];
  private int pairCount;
  private int previousToken;

  private DictionaryTrainer(List<byte[]> values, long rowsPerFile) {
    paddedValues =
        values.stream().map(value -> Arrays.copyOf(value, value.length + Bytes.PADDING)).toList();
    storageWeight = Math.max(1, values.size() / (double) Math.max(1, rowsPerFile));
    pairs = new int[values.stream().mapToInt(value -> value.length).sum()];
    tables.add(createTable(new byte[0]));
    for (byte[] prefix :
        MemberPrefixes.findPrefixes(values, ValueDictionary.MAX_CONTEXT_COUNT - 1)) {
      tables.add(createTable(prefix));
    }
  }

  /**
   * @param values each of at most {@link Alphabet#MAX_FIELD_BYTES}
   * @param rowsPerFile the number of values that share one stored copy of the dictionary
   */
  static ValueDictionary trainDictionary(List<byte[]> values, long rowsPerFile) {
    DictionaryTrainer trainer = new DictionaryTrainer(values, rowsPerFile);
    trainer.addInitialSymbols();
    for (int round = 0; round < ROUND_COUNT; round++) {
      ValueTokenizer tokenizer = trainer.countTokens();
      List<Join> joins = trainer.findJoins(tokenizer);
      if (joins.isEmpty()) {
        break;
      }
      trainer.updateSymbols(tokenizer, joins);
    }
    trainer.updateSymbols(trainer.countTokens(), List.of());
    return trainer.assignCodeLengths(trainer.countTokens());
  }

  private void addInitialSymbols() {
    ValueTokenizer tokenizer = new ValueTokenizer(tables);
    int[][] counts = new int[tables.size()][tokenizer.getEscapedCount()];
    for (byte[] value : paddedValues) {
      tokenizer.visitTokens(value, (context, token) -> counts[context][token]++);
    }
    List<Join> symbols = new ArrayList<>();
    for (int context = 0; context < counts.length; context++) {
      for (int token = 0; token < counts[context].length; token++) {
        if (counts[context][token] > 0) {
          symbols.add(new Join(context, tokenizer.getSymbol(token), counts[context][token]));
        }
      }
    }
    countsByToken = new int[tokenizer.getTokenCount()];
    updateSymbols(tokenizer, symbols);
  }

  private ValueTokenizer countTokens() {
    ValueTokenizer tokenizer = new ValueTokenizer(tables);
    countsByToken = new int[tokenizer.getTokenCount()];
    contextsByToken = new int[tokenizer.getTokenCount()];
    totalsByContext = new int[tables.size()];
    pairCount = 0;
    for (byte[] value : paddedValues) {
      previousToken = 0;
      tokenizer.visitTokens(value, (context, token) -> countToken(tokenizer, context, token));
    }
    return tokenizer;
  }

  private void countToken(ValueTokenizer tokenizer, int context, int token) {
    countsByToken[token]++;
    contextsByToken[token] = context;
    totalsByContext[context]++;
    if (Math.min(previousToken, token) >= tokenizer.getEscapedCount()) {
      pairs[pairCount++] = (previousToken << TOKEN_SHIFT) | token;
    }
    // A symbol has a prefix only at its end.
    previousToken = tokenizer.getSymbol(token).nextContext() == 0 ? token : 0;
  }

  private List<Join> findJoins(ValueTokenizer tokenizer) {
    Arrays.sort(pairs, 0, pairCount);
    List<Join> joins = new ArrayList<>();
    double[] maxGainsByContext = new double[tables.size()];
    for (int start = 0, end = 0; start < pairCount; start = end) {
      while (end < pairCount && pairs[end] == pairs[start]) {
        end++;
      }
      int count = end - start;
      int first = pairs[start] >>> TOKEN_SHIFT;
      int second = pairs[start] & ((1 << TOKEN_SHIFT) - 1);
      byte[] firstText = tokenizer.getSymbol(first).text();
      Symbol secondSymbol = tokenizer.getSymbol(second);
      int length = firstText.length + secondSymbol.text().length;
      if (count < MIN_USE_COUNT || length > SymbolTable.MAX_TEXT_BYTES) {
        continue;
      }
      int context = contextsByToken[first];
      double independentCount =
          (double) countsByToken[first] * countsByToken[second] / totalsByContext[context];
      double gainBits =
          count * (StrictMath.log(count / independentCount) / StrictMath.log(2) + TOKEN_BITS)
              - storageWeight * Byte.SIZE * (SymbolTable.SYMBOL_HEADER_BYTES + length);
      if (gainBits > 0) {
        byte[] text = Arrays.copyOf(firstText, length);
        System.arraycopy(secondSymbol.text(), 0, text, firstText.length, length - firstText.length);
        joins.add(new Join(context, new Symbol(text, secondSymbol.nextContext(), 0), gainBits));
        maxGainsByContext[context] = Math.max(maxGainsByContext[context], gainBits);
      }
    }
    joins.removeIf(join -> join.gainBits * MAX_GAIN_RATIO < maxGainsByContext[join.context]);
    return joins;
  }

  /** Keeps the initial symbols and those in use, and adds the best {@code joins} that fit. */
  private void updateSymbols(ValueTokenizer tokenizer, List<Join> joins) {
    List<Set<Symbol>> symbolsByContext = new ArrayList<>();
    int symbolCount = 0;
    int token = tokenizer.getEscapedCount();
    for (SymbolTable table : tables) {
      Set<Symbol> symbols =
          new TreeSet<>(
              Comparator.comparing(Symbol::text, Arrays::compareUnsigned)
                  .thenComparingInt(Symbol::nextContext));
      for (Symbol symbol : table.symbols()) {
        boolean isInitial = symbol.text().length <= (symbol.nextContext() == 0 ? 1 : 0);
        if (countsByToken[token++] >= MIN_USE_COUNT || isInitial) {
          symbols.add(symbol);
        }
      }
      symbolsByContext.add(symbols);
      symbolCount += symbols.size();
    }
    for (Join join :
        joins.stream().sorted(Comparator.comparingDouble(Join::gainBits).reversed()).toList()) {
      Set<Symbol> symbols = symbolsByContext.get(join.context);
      if (symbolCount < ValueDictionary.MAX_SYMBOL_COUNT
          && symbols.size() < SymbolTable.MAX_SYMBOL_COUNT
          && symbols.add(join.symbol)) {
        symbolCount++;
      }
    }
    for (int context = 0; context < tables.size(); context++) {
      tables.set(
          context,
          new SymbolTable(
              tables.get(context).prefix(), List.copyOf(symbolsByContext.get(context))));
    }
  }

  private ValueDictionary assignCodeLengths(ValueTokenizer tokenizer) {
    List<SymbolTable> codedTables = new ArrayList<>();
    int firstToken = tokenizer.getEscapedCount();
    for (SymbolTable table : tables) {
      int symbolCount = table.symbols().size();
      int[] lengths =
          PrefixCodes.chooseLengths(
              Arrays.stream(countsByToken, firstToken, firstToken + symbolCount)
                  .asLongStream()
                  .toArray(),
              SymbolTable.getMaxCodeBits(symbolCount));
      List<Symbol> symbols = new ArrayList<>();
      for (Symbol symbol : table.symbols()) {
        symbols.add(new Symbol(symbol.text(), symbol.nextContext(), lengths[symbols.size()]));
      }
      codedTables.add(new SymbolTable(table.prefix(), symbols));
      firstToken += symbolCount;
    }
    return ValueDictionary.of(codedTables);
  }

  private static SymbolTable createTable(byte[] prefix) {
    return new SymbolTable(prefix, List.of(new Symbol(new byte[0], 0, 0)));
  }
}

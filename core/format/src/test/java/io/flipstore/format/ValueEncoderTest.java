package io.flipstore.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.flipstore.format.SymbolTable.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Patches stay small only if the encoder's shortcuts select the same tokens as the tokenizer. */
class ValueEncoderTest {
  private static final int VALUE_COUNT = 1000;

  @Test
  void trainedDictionariesGiveTheCodesOfTheLongestMatches() {
    SplittableRandom random = new SplittableRandom(1);
    List<Function<SplittableRandom, byte[]>> generators =
        List.of(
            TestRows::generateProfile,
            TestRows::generateSegments,
            TestRows::generateId,
            source -> TestRows.generateColumns(source, 150, 0.2));
    for (Function<SplittableRandom, byte[]> generator : generators) {
      List<byte[]> values =
          Stream.generate(() -> generator.apply(random)).limit(VALUE_COUNT).toList();
      ValueDictionary dictionary = DictionaryTrainer.trainDictionary(values, 100_000);

      assertReferenceEncoding(dictionary, values, random);
      assertReferenceEncoding(
          DictionaryScrubber.scrubDictionary(dictionary, values.subList(0, 20)), values, random);
    }
  }

  /** Few distinct bytes make tokens that are equal, nested, or the start of a context's prefix. */
  @Test
  void randomDictionariesGiveTheCodesOfTheLongestMatches() {
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 200; round++) {
      List<SymbolTable> tables = new ArrayList<>();
      for (int context = 0; context < 4; context++) {
        List<Symbol> symbols = new ArrayList<>(List.of(new Symbol(new byte[0], 0, 4)));
        while (symbols.size() < 12) {
          symbols.add(
              new Symbol(
                  generateText(random, random.nextBoolean() ? 3 : 28),
                  random.nextInt(2) * random.nextInt(4),
                  4));
        }
        tables.add(new SymbolTable(context == 0 ? new byte[0] : generateText(random, 4), symbols));
      }
      List<byte[]> values = Stream.generate(() -> joinSymbols(tables, random)).limit(50).toList();

      assertReferenceEncoding(ValueDictionary.of(tables), values, random);
    }
  }

  private static byte[] generateText(SplittableRandom random, int maxLength) {
    StringBuilder text = new StringBuilder();
    random
        .ints(1 + random.nextInt(maxLength), 0, 5)
        .forEach(index -> text.append("\0,abc".charAt(index)));
    return text.toString().getBytes(UTF_8);
  }

  private static byte[] joinSymbols(List<SymbolTable> tables, SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    int context = 0;
    for (int count = 0; count < 20; count++) {
      List<Symbol> symbols = tables.get(context).symbols();
      Symbol symbol = symbols.get(random.nextInt(symbols.size()));
      text.append(new String(symbol.expandText(tables), UTF_8));
      context = symbol.nextContext() == 0 ? context : symbol.nextContext();
    }
    return text.toString().getBytes(UTF_8);
  }

  /** Also changes a byte of each value, and ends it early, so that its rest is in the padding. */
  private static void assertReferenceEncoding(
      ValueDictionary dictionary, List<byte[]> values, SplittableRandom random) {
    List<SymbolTable> tables = dictionary.parseTables();
    ValueTokenizer tokenizer = new ValueTokenizer(tables);
    List<int[]> codes = tables.stream().map(SymbolTable::assignCodes).toList();
    int encodedCount = 0;
    for (byte[] value : values) {
      byte[] padded = Arrays.copyOf(value, value.length + Bytes.PADDING);
      for (int length : new int[] {value.length, value.length, 1 + random.nextInt(value.length)}) {
        byte[] expected =
            encodeTokens(tokenizer, codes, Arrays.copyOf(padded, length + Bytes.PADDING));
        byte[] actual = new byte[length + Bytes.PADDING];
        int actualLength = dictionary.getEncoder().tryEncode(padded, length, actual, 0);
        if (expected.length < length) {
          assertArrayEquals(expected, Arrays.copyOf(actual, actualLength));
          encodedCount++;
        } else {
          assertThat(actualLength).isEqualTo(ValueEncoder.NOT_ENCODED);
        }
        padded[random.nextInt(value.length)] = value[random.nextInt(value.length)];
      }
    }
    assertThat(encodedCount).isPositive();
  }

  private static byte[] encodeTokens(
      ValueTokenizer tokenizer, List<int[]> codes, byte[] paddedValue) {
    int[] escapeTokens = new int[codes.size() + 1];
    escapeTokens[0] = tokenizer.getEscapedCount();
    for (int context = 0; context < codes.size(); context++) {
      escapeTokens[context + 1] = escapeTokens[context] + codes.get(context).length;
    }
    BitWriter writer = new BitWriter();
    tokenizer.visitTokens(
        paddedValue,
        (context, token) -> {
          boolean isEscaped = token < tokenizer.getEscapedCount();
          int codedToken = isEscaped ? escapeTokens[context] : token;
          writer.writeBits(
              codes.get(context)[codedToken - escapeTokens[context]],
              tokenizer.getSymbol(codedToken).codeBits());
          if (isEscaped) {
            writer.writeBits(token, tokenizer.getSymbol(token).codeBits());
          }
        });
    writer.writeBits(1, 1);
    return writer.bits.toByteArray();
  }

  private static final class BitWriter {
    private final BitSet bits = new BitSet();
    private int bitCount;

    void writeBits(int code, int codeBits) {
      for (int index = 0; index < codeBits; index++) {
        bits.set(bitCount++, ((code >>> index) & 1) != 0);
      }
    }
  }
}

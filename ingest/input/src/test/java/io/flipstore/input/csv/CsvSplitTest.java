package io.flipstore.input.csv;

import static io.flipstore.input.reader.Inputs.openSource;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.Inputs.Row;
import io.flipstore.input.text.BufferPool;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CsvSplitTest {
  private static final int[] SPLIT_SIZES = {1, 2, 3, 7, 16, 61, 1 << 16};

  @TempDir Path directory;

  @Test
  void agreesWithFastCsvOnFieldsAndLinesForEverySplitSize() throws Exception {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      StringBuilder text = new StringBuilder("key,value");
      for (int row = 0; row < 20; row++) {
        text.append(createText(random, 1 + random.nextInt(2), "\n", "\r\n", "\r"))
            .append(createField(random))
            .append(',')
            .append(createField(random));
      }
      Path file = Files.writeString(directory.resolve(seed + ".csv"), text);
      try (CsvReader<CsvRecord> reference = CsvReader.builder().ofCsvRecord(file)) {
        List<Row> expected =
            reference.stream()
                .skip(1)
                .map(record ->
                    new Row(
                        file.toString(),
                        record.getStartingLineNumber(),
                        record.getField(0),
                        record.getField(1)))
                .toList();
        for (int splitBytes : SPLIT_SIZES) {
          assertThat(readRows(openSource(file, InputSettings.DEFAULTS, splitBytes)))
              .isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void resultForArbitraryTextIsIndependentOfSplitSize() throws Exception {
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      String text =
          "key,value\n"
              + createText(
                  random, random.nextInt(40), "a", "\"", ",", " ", "\n", "\r", "a,b\n", "\\", "N");
      Path file = Files.writeString(directory.resolve(seed + ".csv"), text);
      InputSettings settings =
          new InputSettings(
              null,
              List.of(),
              null,
              UTF_8,
              0,
              new CsvSettings(
                  null,
                  seed % 5 > 0,
                  seed % 2 == 0,
                  List.of(),
                  seed % 5 < 2 ? null : List.of(CsvEscape.values()).get(seed % 5 - 2),
                  null));
      String expected = describeResult(file, settings, text.length() + 1);
      for (int splitBytes : SPLIT_SIZES) {
        assertThat(describeResult(file, settings, splitBytes))
            .isEqualTo(expected)
            .doesNotContain("cannot read");
      }
    }
  }

  @Test
  void readsBackslashEscapesForEverySplitSize() throws Exception {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder("key,value\n");
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 500; row++) {
      String value = createText(random, random.nextInt(8), "a", "\\", "\"", ",", "\n");
      expected.add(value);
      text.append("k,\"").append(value.replace("\\", "\\\\").replace("\"", "\\\"")).append("\"\n");
    }
    Path file = Files.writeString(directory.resolve("spark.csv"), text);
    InputSettings settings =
        new InputSettings(
            null,
            List.of(),
            null,
            UTF_8,
            0,
            new CsvSettings(null, true, false, List.of(), CsvEscape.BACKSLASH, null));
    for (int splitBytes : SPLIT_SIZES) {
      assertThat(readRows(openSource(file, settings, splitBytes)))
          .extracting(Row::value)
          .isEqualTo(expected);
    }
  }

  @Test
  void readsRecordThatSpansManySplits() throws Exception {
    String value = "line\n".repeat(BufferPool.HEADROOM_BYTES);
    Path file =
        Files.writeString(directory.resolve("long.csv"), "key,value\na,\"" + value + "\"\nb,2\n");
    assertThat(readPairs(file)).containsExactly("a=" + value, "b=2");
  }

  @Test
  void unclosedQuoteInLargeFileStopsAtRowLimit() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("open.csv"), "key,value\na,\"" + "bcd,efg\n".repeat(6 << 20));
    assertThatThrownBy(() -> readRows(openSource(file, InputSettings.DEFAULTS, 4 << 20)))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("open.csv:2: the row exceeds the limit");
  }

  private static String describeResult(Path file, InputSettings settings, int splitBytes)
      throws Exception {
    try {
      return readRows(openSource(file, settings, splitBytes)).toString();
    } catch (InputException e) {
      return e.getMessage();
    }
  }

  private static String createField(Random random) {
    int length = 1 + random.nextInt(12);
    return random.nextBoolean()
        ? "x" + createText(random, length, "a", "é", " ", "\"", "\\")
        : '"' + createText(random, length, "a", "😀", ",", "\"\"", "\n", "\r\n", "\r") + '"';
  }

  private static String createText(Random random, int tokenCount, String... tokens) {
    return random
        .ints(tokenCount, 0, tokens.length)
        .mapToObj(index -> tokens[index])
        .collect(Collectors.joining());
  }
}

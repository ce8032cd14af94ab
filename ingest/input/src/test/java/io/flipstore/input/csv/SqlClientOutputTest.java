package io.flipstore.input.csv;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.reader.Inputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the lines that SQL clients and DOS tools add to the rows of a file. */
class SqlClientOutputTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\r\n---,-----\r\na,1\r\n",
        "key,value\n----------,----------\na,1\n",
        "key\n---\na\n",
        " key \n-----\n a\n"
      })
  void refusesHeaderUnderline(String text) throws Exception {
    assertRefused(writeFile(text), ":2: the row underlines the header", "--skip-lines");
  }

  @Test
  void refusesUnderlineOfPaddedHeaderWithTrimming() throws Exception {
    CsvSettings csv = new CsvSettings(null, true, /* isTrimming= */ true, List.of());
    InputSettings settings = new InputSettings(null, List.of(), null, UTF_8, 0, csv);

    for (String text : List.of(" key \n-----\n a\n(1 row)\n", "key   \r\n------\r\na     \r\n")) {
      assertRefused(writeFile(text), settings, ":2: the row underlines the header");
    }
    assertThat(readPairs(writeFile("key\n-----\na\n"), settings)).hasSize(2);
  }

  /** psql underlines the display width, in which a character has no column, one or two. */
  @ParameterizedTest
  @CsvSource({
    "\u06a9\u062f\u200c\u06a9\u0627\u0644\u0627, 6",
    "\u0e23\u0e2b\u0e31\u0e2a, 3",
    "\u7f16\u53f7, 4",
    "\u043a\u043e\u0434, 3"
  })
  void refusesUnderlineOfNonLatinHeader(String name, int displayWidth) throws Exception {
    String underline = "-".repeat(displayWidth);
    for (boolean isTrimming : List.of(false, true)) {
      CsvSettings csv = new CsvSettings(null, true, isTrimming, List.of());
      InputSettings settings = new InputSettings(name, List.of(), null, UTF_8, 0, csv);

      for (String text : List.of(" %s \n-%s-\n a\n", "%s,value\n%s,-----\na,1\n")) {
        Path file = writeFile(text.formatted(name, underline));
        assertRefused(file, settings, ":2: the row underlines the header");
      }
      assertThat(readPairs(writeFile(name + ",value\n-,-----\na,1\n"), settings)).hasSize(2);
    }
  }

  @Test
  void readsUnderlinedFileWithNamedColumns() throws Exception {
    Path file = writeFile("key,value\n---,-----\na,1\n");

    assertThat(readPairs(file, createSettings(2, "key", "value"))).containsExactly("a=1");
    assertThat(readPairs(file, createSettings(1, "key", "value"))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\n-,-\na,1\n",
        "key,value\n---,O\na,1\n",
        "key,value\n---,\na,1\n",
        "key,value\n\"---\",\"-----\"\na,1\n",
        "key,value\na,1\n---,-----\n",
        "key\n--\na\n",
        "key\n-----\na\n",
        "key\na\n(2 rows)\n",
        "key\na\n\"(1 row)\"\n",
        "key,value\na,1\n(1 row),2\n"
      })
  void keepsSimilarRows(String text) throws Exception {
    assertThat(readPairs(writeFile(text))).hasSize(2);
  }

  @Test
  void keepsSingleDashesBelowOneLetterNames() throws Exception {
    assertThat(readPairs(writeFile("k,v\n-,-\n"), Inputs.selectColumns("k")))
        .containsExactly("-=-");
  }

  @Test
  void refusesRowCountInSingleColumn() throws Exception {
    assertRefused(writeFile("key\na\n(1 row)\n"), ":3: the row is a SQL client's row count");
    assertRefused(writeFile("key\n(0 rows)\n"), ":2: the row is a SQL client's row count");
    assertRefused(writeFile("key\n" + "a\n".repeat(900) + "(900 rows)\n"), ":902:");
    assertRefused(
        writeFile("key\r\n---\r\na\r\nb\r\n\r\n(2 rows affected)\r\n"),
        createSettings(2, "key"),
        ":6: the row is a SQL client's row count");
  }

  @Test
  void ignoresCtrlZOnLastLineAtEverySplitOffset() throws Exception {
    for (int length = Inputs.SPLIT_BYTES - 12; length <= Inputs.SPLIT_BYTES; length++) {
      String key = "a".repeat(length);
      assertThat(readPairs(writeFile("key\r\n" + key + "\r\n\032"))).containsExactly(key + "=");
    }
    assertThat(readPairs(writeFile("key,value\na,1\n\032"))).containsExactly("a=1");
    assertThat(readPairs(Files.writeString(directory.resolve("a.jsonl"), "{\"key\":\"a\"}\n\032")))
        .containsExactly("a=");
  }

  /** Mainframe exports substitute this character for those that they cannot convert. */
  @Test
  void keepsCtrlZInField() throws Exception {
    assertThat(readPairs(writeFile("key,value\n\032,1\nb,caf\032")))
        .containsExactly("\032=1", "b=caf\032");
  }

  private static InputSettings createSettings(int skippedLineCount, String... columnNames) {
    CsvSettings csv = new CsvSettings(null, true, false, List.of(columnNames));
    return new InputSettings(null, List.of(), null, UTF_8, skippedLineCount, csv);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("a.csv"), text);
  }
}

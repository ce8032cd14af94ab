package io.flipstore.input.csv;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TotalsRowTest {
  private static final String NUMBERED_ROWS =
      IntStream.range(0, 500)
          .mapToObj(row -> (1000 + row) + "," + row + "\n")
          .collect(Collectors.joining());

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"Total,124750", "Grand Total,\"124,750\"\r\n,\r\n", "Gesamtergebnis,124750\n"})
  void refusesSumsAfterNumberedKeysUnlessColumnsAreNamed(String lastRow) throws Exception {
    Path file = writeRows(NUMBERED_ROWS + lastRow);
    assertRefused(file, ":502: the last row holds the sums", "--columns");

    CsvSettings columns = new CsvSettings(null, true, false, List.of("key", "value"));
    assertThat(readPairs(file, new InputSettings(null, List.of(), null, UTF_8, 1, columns)))
        .hasSize(501);
  }

  @Test
  void refusesRoundedSumAfterNames() throws Exception {
    assertRefused(
        writeRows("ann,$0.33\nbob,$0.33\ncy,$0.33\nTOTAL,$1.00\n"), "the last row holds the sums");
  }

  @Test
  void keepsLastRowWithoutBothSigns() throws Exception {
    assertThat(readPairs(writeRows(NUMBERED_ROWS + "Total,7\n"))).endsWith("Total=7");
    assertThat(readPairs(writeRows(NUMBERED_ROWS + "1500,124750\n"))).hasSize(501);
    assertThat(readPairs(writeRows("other,0\n" + NUMBERED_ROWS + "rest,124750\n"))).hasSize(502);
    assertThat(readPairs(writeRows("Shell,1\nTotal,3\nBP,2\n"))).hasSize(3);
    assertThat(readPairs(writeRows("1,1\n2,2\nc,3\n"))).hasSize(3);
  }

  private Path writeRows(String rows) throws IOException {
    return Files.writeString(directory.resolve("a.csv"), "key,value\n" + rows);
  }
}

package io.flipstore.input.csv;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcatenatedCsvTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"key\",\"city\",\"name\"",
        "\"key\",\"name\",\"city\"",
        "\ufeff\"key\",\"city\",\"name\""
      })
  void refusesSecondHeaderWithOtherQuoting(String header) throws Exception {
    assertRefused(
        Files.writeString(
            directory.resolve("a.csv"), "key,name,city\n1,ann,oslo\n" + header + "\n2,rome,bob\n"),
        ":3: the row repeats the header");
  }

  @Test
  void skipsByteOrderMarkOfEveryShard() throws Exception {
    StringBuilder text = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int shard = 0; shard < 500; shard++) {
      // A quoted line break after a mark must not end a split. An empty shard is only a mark.
      String key = shard % 2 == 0 ? "k" + shard : "k\n" + shard;
      text.append("\ufeff".repeat(1 + shard % 3))
          .append(shard % 2 == 0 ? key : '"' + key + '"')
          .append(",\ufeffv\r\n");
      expected.add(key + "=\ufeffv");
    }
    CsvSettings columns = new CsvSettings(null, true, false, List.of("key", "value"));

    assertThat(
            readPairs(
                Files.writeString(directory.resolve("a.csv"), text + "\ufeff"),
                new InputSettings(null, List.of(), null, UTF_8, 0, columns)))
        .isEqualTo(expected);
  }
}

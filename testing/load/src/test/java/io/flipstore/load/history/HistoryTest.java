package io.flipstore.load.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.load.history.HistoryEvent.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  private static final String HEADER = "{\"type\":\"header\",\"format_version\":1}\n";
  private static final String BUILD =
      "{\"type\":\"build\",\"table\":\"t\",\"build_id\":\"b\",\"generation\":3}\n";

  @TempDir Path directory;

  @Test
  void ignoresTruncatedLastLine() throws IOException {
    assertThat(readText(HEADER + BUILD + BUILD.substring(0, 20)).getEvents(Build.class))
        .containsExactly(new Build("t", "b", 3));
  }

  @Test
  void rejectsDamageBeforeTheLastLine() {
    assertThatIOException()
        .isThrownBy(() -> readText(HEADER + "{\n" + BUILD))
        .withMessageContaining("jsonl:2");
  }

  @Test
  void rejectsOtherFormatVersion() {
    assertThatIOException()
        .isThrownBy(() -> readText(HEADER.replace('1', '2')))
        .withMessageContaining("format version 2");
  }

  private History readText(String text) throws IOException {
    Path file = Files.writeString(directory.resolve("a" + History.FILE_SUFFIX), text);
    return History.readFiles(List.of(directory, file));
  }
}

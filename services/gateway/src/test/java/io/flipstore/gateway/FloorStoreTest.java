package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloorStoreTest {
  @TempDir Path directory;

  @BeforeEach
  void saveFloors() throws IOException {
    try (FloorStore store = new FloorStore(directory, "first")) {
      store.raiseFloor("t", 7).join();
      store.raiseFloor("t", 6).join();
      store.raiseFloor("u", 1).join();
    }
  }

  @Test
  void reloadsHighestFloors() throws IOException {
    try (FloorStore store = new FloorStore(directory, "first")) {
      assertThat(store.getFloors()).isEqualTo(Map.of("t", 7L, "u", 1L));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "t\":7,t\":5,checksum",
    "first,second,cluster_id",
    "version\":1,version\":2,format_version",
    "},'',Cannot load"
  })
  void refusesModifiedFile(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file = directory.resolve(FloorStore.FILE_NAME);
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    assertThatIOException()
        .isThrownBy(() -> new FloorStore(directory, "first"))
        .withMessageContaining(expectedMessage);
  }
}

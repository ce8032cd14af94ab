package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
      store.saveFloors(Map.of("t", 7L)).join();
      store.saveFloors(Map.of("t", 6L)).join();
      store.saveFloors(Map.of("u", 1L)).join();
    }
  }

  @Test
  void reloadsHighestFloors() throws IOException {
    try (FloorStore store = new FloorStore(directory, "first")) {
      assertThat(store.getSavedFloors()).isEqualTo(Map.of("t", 7L, "u", 1L));
    }
  }

  @Test
  void savesAnActivatedVersionAheadButKeepsDeliveringThePreviousOne() throws IOException {
    List<VersionRouting> versions =
        List.of(
            createVersion(7, VersionPhase.ACTIVATED),
            createVersion(8, VersionPhase.ACTIVATED),
            createVersion(9, VersionPhase.DOWNLOADING));
    Map<String, TableRouting> tables =
        Map.of(
            "t",
            new TableRouting("t", Map.of(), versions),
            "unread",
            new TableRouting("unread", Map.of(), versions));
    RoutingLog serverLog = new RoutingLog();
    serverLog.publish(new Routing("first", 1, Map.of(), Map.of(), tables));
    RoutingLog clientLog = new RoutingLog();
    FloorStore store = new FloorStore(directory, "first");
    try (store) {
      clientLog.setUpdatePreparer(next -> {
        assertThat(clientLog.getRouting().revision()).isZero();
        store.saveActivatedVersions(next);
      });
      serverLog.getUpdatesSince(0).forEach(clientLog::applyUpdate);
    }

    assertThat(store.getFloor("t")).isEqualTo(7);
    assertThat(store.tryRaiseFloor("t", 9)).isFalse();
    assertThat(store.tryRaiseFloor("t", 8)).isTrue();
    assertThat(store.getFloor("t")).isEqualTo(8);
    try (FloorStore reloaded = new FloorStore(directory, "first")) {
      assertThat(reloaded.getSavedFloors()).isEqualTo(Map.of("t", 8L, "u", 1L));
    }
  }

  private static VersionRouting createVersion(long version, VersionPhase phase) {
    return new VersionRouting(version, new BuildId(version), 0, phase, List.of(List.of()));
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

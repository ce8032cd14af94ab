package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FloorStoreFaultTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void savesAFloorWhoseWriteTimedOutInAStall() throws IOException {
    ExecutorService writer = Executors.newSingleThreadExecutor();
    CompletableFuture<Void> stall = new CompletableFuture<>();
    writer.execute(stall::join);
    try (FloorStore store = new FloorStore(directory, "cluster", writer, Duration.ofMillis(10))) {
      try {
        assertThatThrownBy(store.saveFloors(Map.of("t", 2L))::join)
            .cause()
            .hasFieldOrPropertyWithValue("code", "floor_not_saved");
        assertThat(store.findReadinessFailure()).isNotNull();
      } finally {
        stall.complete(null);
      }

      await().atMost(TIMEOUT).until(() -> store.findReadinessFailure() == null);
      assertThat(store.tryRaiseFloor("t", 2)).isTrue();
    }
  }

  @Test
  void becomesReadyWithoutALookupOnceTheFileIsWritable() throws IOException {
    Path file = directory.resolve(FloorStore.FILE_NAME);
    try (FloorStore store = new FloorStore(directory, "cluster")) {
      Files.delete(file);
      Files.createDirectory(file);
      assertThatThrownBy(store.saveFloors(Map.of("t", 2L))::join)
          .hasCauseInstanceOf(HttpException.class);
      assertThat(store.findReadinessFailure()).isNotNull();

      Files.delete(file);
      await().atMost(TIMEOUT).until(() -> store.findReadinessFailure() == null);
    }
  }

  @Test
  void refusesTheRoutingOfAnotherClusterWithoutAConfiguredId() throws IOException {
    try (FloorStore store = new FloorStore(directory, "")) {
      store.saveFloors(Map.of("t", 2L)).join();
    }
    // As release 0.3.0 wrote it.
    assertThat(directory.resolve(FloorStore.FILE_NAME))
        .content()
        .doesNotContain("routing_cluster_id");
    try (FloorStore store = new FloorStore(directory, "")) {
      assertThat(store.tryBindCluster("first")).isTrue();
    }

    try (FloorStore store = new FloorStore(directory, "")) {
      assertThat(store.tryBindCluster("second")).isFalse();
      assertThat(store.findReadinessFailure())
          .contains(FloorStore.FILE_NAME, "'first'", "'second'");
    }
    try (FloorStore store = new FloorStore(directory, "")) {
      assertThat(store.tryBindCluster("first")).isTrue();
      assertThat(store.getFloor("t")).isEqualTo(2);
    }
  }
}

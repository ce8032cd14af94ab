package io.flipstore.benchmarks.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedRecordsTest {
  private final BlobStore store = new InMemoryBlobStore();

  @TempDir Path directory;

  @Test
  void readsRecordOverDefaultSizeLimitOfBucket() throws Exception {
    byte[] content = new byte[2 * BlobStore.MAX_RECORD_BYTES];
    new Random(1).nextBytes(content);
    openRecords("load-1").putRecord("result", content);

    assertThat(openRecords("first").findRecord("result", byte[].class)).contains(content);
  }

  @Test
  void collectsResultsWithoutMissingHost() throws Exception {
    putResults("first", "load-2");
    List<String> errors = new ArrayList<>();

    List<HostRecord> results =
        Runner.collectResults(createHost("first", 0), openRecords("first"), Set.of(), errors);

    assertThat(results).extracting(HostRecord::host).containsExactly("first", "load-2");
    assertThat(errors).containsExactly("No result from load-1");
  }

  @Test
  void doesNotWaitForFailedHost() throws Exception {
    putResults("first", "load-2");
    openRecords("load-1").reportFailure(new IOException("disk full"), /* endsRun= */ false);
    List<String> errors = new ArrayList<>();

    Runner.collectResults(createHost("first", 100_000), openRecords("first"), Set.of(), errors);

    assertThat(errors).containsExactly("No result from load-1. Host load-1 failed: disk full");
  }

  @Test
  void endsWaitsWhenRunHasFailed() throws Exception {
    openRecords("first").reportFailure(new IOException("disk full"), /* endsRun= */ true);

    assertThatIOException()
        .isThrownBy(() -> openRecords("load-1").awaitRecord("start-time", Long.class))
        .withMessage("Host first failed: disk full");
  }

  private void putResults(String... hostNames) throws IOException {
    for (String name : hostNames) {
      openRecords(name)
          .putRecord(
              "result/" + name,
              new HostRecord(
                  name,
                  createHost(name, 0).settings(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of(),
                  List.of()));
    }
  }

  private SharedRecords openRecords(String hostName) throws IOException {
    return new SharedRecords(createHost(hostName, 0), "test", store);
  }

  private Host createHost(String name, int hostTimeoutSeconds) throws IOException {
    Settings settings =
        Settings.readScenario(SettingsTest.SCENARIOS, "defaults")
            .withValue(
                "hosts", "first:a:blob,builder,coordinator,server load-1:a:load load-2:a:load")
            .withValue("host_timeout", hostTimeoutSeconds);
    return new Host(name, settings, new Topology(settings), directory.resolve(name), directory);
  }
}

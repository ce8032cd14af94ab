package io.flipstore.gateway;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The highest version of each dataset or lone table that the gateway has delivered, kept on disk.
 * Thread-safe.
 */
final class FloorStore implements AutoCloseable {
  static final String FILE_NAME = "version-floors.json";
  private static final int FORMAT_VERSION = 1;
  private static final long WRITE_TIMEOUT_SECONDS = 10;

  record Document(
      int formatVersion, String clusterId, @Nullable Map<String, Long> floors, long checksum) {}

  private record Floor(String dataset, long version) {}

  private final Path file;
  private final String clusterId;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("floor-writer").daemon().factory());
  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(FloorStore.class));
  private final Map<Floor, CompletableFuture<?>> pendingWrites = new HashMap<>();
  private volatile Map<String, Long> floors;

  FloorStore(Path directory, String clusterId) throws IOException {
    file = directory.resolve(FILE_NAME);
    this.clusterId = clusterId;
    floors = Files.exists(file) ? readFloors(file, clusterId) : Map.of();
    // Fails at start if the directory is not writable, and loads the classes that a flip needs.
    writeFloors(floors);
  }

  Map<String, Long> getFloors() {
    return floors;
  }

  long getFloor(String dataset) {
    return floors.getOrDefault(dataset, 0L);
  }

  /** Returns a future that completes once a floor of at least {@code version} is durable. */
  synchronized CompletableFuture<?> raiseFloor(String dataset, long version) {
    return pendingWrites.computeIfAbsent(
        new Floor(dataset, version),
        floor ->
            CompletableFuture.runAsync(() -> saveFloor(floor), writer)
                .orTimeout(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  @Override
  public void close() {
    writer.close();
  }

  private void saveFloor(Floor floor) {
    try {
      if (floor.version() > getFloor(floor.dataset())) {
        Map<String, Long> raised = new HashMap<>(floors);
        raised.put(floor.dataset(), floor.version());
        writeFloors(raised);
        floors = raised;
      }
    } catch (IOException e) {
      errorLog.warn("Cannot write " + file, e);
      throw new HttpException(503, "floor_not_saved", "The gateway cannot save its version floor");
    } finally {
      synchronized (this) {
        pendingWrites.remove(floor);
      }
    }
  }

  private void writeFloors(Map<String, Long> content) throws IOException {
    AtomicFiles.write(
        file,
        Json.toBytes(new Document(FORMAT_VERSION, clusterId, content, computeChecksum(content))));
  }

  private static Map<String, Long> readFloors(Path file, String clusterId) throws IOException {
    try {
      Document document = Json.parse(Files.readAllBytes(file), Document.class);
      checkField("format_version", FORMAT_VERSION, document.formatVersion());
      checkField("cluster_id", clusterId, document.clusterId());
      Map<String, Long> floors = document.floors() == null ? Map.of() : document.floors();
      checkField("checksum", computeChecksum(floors), document.checksum());
      return floors;
    } catch (IOException e) {
      throw new IOException(
          "Cannot load %s: %s. Deleting the file resets the version floors"
              .formatted(file, Errors.describe(e)),
          e);
    }
  }

  private static void checkField(String name, Object expected, Object actual) throws IOException {
    if (!expected.equals(actual)) {
      throw new IOException("%s is '%s', expected '%s'".formatted(name, actual, expected));
    }
  }

  private static long computeChecksum(Map<String, Long> floors) {
    CRC32C checksum = new CRC32C();
    checksum.update(Json.toBytes(new TreeMap<>(floors)));
    return checksum.getValue();
  }
}

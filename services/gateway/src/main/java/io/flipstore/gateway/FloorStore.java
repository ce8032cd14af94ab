package io.flipstore.gateway;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The highest version of each dataset or lone table that the gateway has delivered. The saved
 * floor, from which the next process starts, is never lower. Thread-safe.
 */
final class FloorStore implements AutoCloseable {
  static final String FILE_NAME = "version-floors.json";
  private static final int FORMAT_VERSION = 1;
  private static final long WRITE_TIMEOUT_SECONDS = 10;

  /** Below the default {@code drain_time}, after which servers refuse the previous version. */
  private static final long MAX_ROUTING_DELAY_MILLIS = 100;

  record Document(
      int formatVersion, String clusterId, @Nullable Map<String, Long> floors, long checksum) {}

  private final Path file;
  private final String clusterId;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("floor-writer").daemon().factory());
  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(FloorStore.class));
  private final Map<Map<String, Long>, CompletableFuture<?>> pendingWrites = new HashMap<>();
  private final Map<String, Long> deliveredFloors;
  private volatile Map<String, Long> savedFloors;

  FloorStore(Path directory, String clusterId) throws IOException {
    file = directory.resolve(FILE_NAME);
    this.clusterId = clusterId;
    savedFloors = Files.exists(file) ? readFloors(file, clusterId) : Map.of();
    deliveredFloors = new ConcurrentHashMap<>(savedFloors);
    // Fails at start if the directory is not writable, and loads the classes that a flip needs.
    writeFloors(savedFloors);
  }

  Map<String, Long> getSavedFloors() {
    return savedFloors;
  }

  long getFloor(String dataset) {
    return deliveredFloors.getOrDefault(dataset, 0L);
  }

  /** Raises the floor to {@code version}, or returns false if that must be saved first. */
  boolean tryRaiseFloor(String dataset, long version) {
    boolean isSaved = isSaved(dataset, version);
    if (isSaved) {
      deliveredFloors.merge(dataset, version, Math::max);
    }
    return isSaved;
  }

  /**
   * Saves the activated versions of the datasets that callers have read, so that no lookup waits
   * for the disk once {@code routing} is in use. A slow or failed write is left to the first lookup
   * that needs it.
   */
  void saveActivatedVersions(Routing routing) {
    Map<String, Long> versions = new HashMap<>();
    for (TableRouting table : routing.tables().values()) {
      String dataset = table.getDataset();
      for (VersionRouting version : table.versions()) {
        if (version.phase() == VersionPhase.ACTIVATED
            && (savedFloors.containsKey(dataset) || savedFloors.containsKey(table.name()))
            && !isSaved(dataset, version.version())) {
          versions.merge(dataset, version.version(), Math::max);
        }
      }
    }
    if (!versions.isEmpty()) {
      try {
        saveFloors(versions).get(MAX_ROUTING_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException | TimeoutException _) {
        // tryRaiseFloor still refuses these versions.
      }
    }
  }

  /** Returns a future that completes once floors of at least {@code versions} are durable. */
  synchronized CompletableFuture<?> saveFloors(Map<String, Long> versions) {
    return pendingWrites.computeIfAbsent(
        versions,
        _ ->
            CompletableFuture.runAsync(() -> mergeFloors(versions), writer)
                .orTimeout(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  @Override
  public void close() {
    writer.close();
  }

  private boolean isSaved(String dataset, long version) {
    return version <= savedFloors.getOrDefault(dataset, 0L);
  }

  private void mergeFloors(Map<String, Long> versions) {
    try {
      Map<String, Long> raised = new HashMap<>(savedFloors);
      versions.forEach((dataset, version) -> raised.merge(dataset, version, Math::max));
      if (!raised.equals(savedFloors)) {
        writeFloors(raised);
        savedFloors = raised;
      }
    } catch (IOException e) {
      errorLog.warn("Cannot write " + file, e);
      throw new HttpException(503, "floor_not_saved", "The gateway cannot save its version floor");
    } finally {
      synchronized (this) {
        pendingWrites.remove(versions);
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

package io.flipstore.gateway;

import com.fasterxml.jackson.annotation.JsonInclude;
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
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final String NOT_SAVED_MESSAGE = "The gateway cannot save its version floor";

  /** Below the default {@code drain_time}, after which servers refuse the previous version. */
  private static final long MAX_ROUTING_DELAY_MILLIS = 100;

  /**
   * The content of the file.
   *
   * @param clusterId the configured id, or the empty string
   * @param routingClusterId the id in the routing that the floors came from; null if unknown
   */
  record Document(
      int formatVersion,
      String clusterId,
      @Nullable Map<String, Long> floors,
      long checksum,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String routingClusterId) {}

  private final Path file;
  private final String clusterId;
  private final ExecutorService writer;
  private final Duration writeTimeout;
  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(FloorStore.class));
  private final Map<Map<String, Long>, CompletableFuture<?>> pendingWrites = new HashMap<>();
  private final Map<String, Long> deliveredFloors;
  private volatile Map<String, Long> savedFloors;
  private volatile @Nullable String routingClusterId;
  private volatile @Nullable String clusterConflict;

  /** The versions of the last write if that failed, and otherwise null. */
  private volatile @Nullable Map<String, Long> unsavedFloors;

  FloorStore(Path directory, String clusterId) throws IOException {
    this(
        directory,
        clusterId,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("floor-writer").daemon().factory()),
        WRITE_TIMEOUT);
  }

  /** Creates a store that owns {@code writer}, which must have one thread. */
  FloorStore(Path directory, String clusterId, ExecutorService writer, Duration writeTimeout)
      throws IOException {
    this.writer = writer;
    this.writeTimeout = writeTimeout;
    file = directory.resolve(FILE_NAME);
    this.clusterId = clusterId;
    Document document = Files.exists(file) ? readDocument(file, clusterId) : null;
    savedFloors = document == null ? Map.of() : getFloors(document);
    routingClusterId = document == null ? null : document.routingClusterId();
    deliveredFloors = new ConcurrentHashMap<>(savedFloors);
    // Fails at start if the directory is not writable, and loads the classes that a flip needs.
    writeFloors(savedFloors);
  }

  Map<String, Long> getSavedFloors() {
    return savedFloors;
  }

  /**
   * Ties the floors to the cluster {@code id} of the routing, which is empty before the first one.
   * Returns false if they belong to another cluster.
   */
  synchronized boolean tryBindCluster(String id) {
    String expectedId = routingClusterId;
    if (id.isEmpty() || id.equals(expectedId)) {
      return clusterConflict == null;
    }
    if (expectedId == null) {
      routingClusterId = id;
      writer.execute(this::saveClusterId);
      return true;
    }
    clusterConflict =
        "%s belongs to cluster '%s', expected '%s'. Deleting the file resets the version floors"
            .formatted(file, expectedId, id);
    return false;
  }

  @Nullable String findClusterConflict() {
    return clusterConflict;
  }

  /** Returns why lookups of a new version would fail, or null. It repeats a write that failed. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next call reports the outcome.
  synchronized @Nullable String findReadinessFailure() {
    Map<String, Long> unsaved = unsavedFloors;
    if (unsaved != null) {
      saveFloors(unsaved);
    }
    return unsaved != null
            || pendingWrites.values().stream().anyMatch(CompletableFuture::isCompletedExceptionally)
        ? NOT_SAVED_MESSAGE
        : clusterConflict;
  }

  /** Returns a copy of {@code write} that fails after {@code timeoutNanos}. The write continues. */
  static CompletableFuture<?> limitWrite(CompletableFuture<?> write, long timeoutNanos) {
    return write
        .copy()
        .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
        .exceptionally(_ -> {
          throw new HttpException(503, "floor_not_saved", NOT_SAVED_MESSAGE);
        });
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
    if (!tryBindCluster(routing.clusterId())) {
      return;
    }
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
            limitWrite(
                CompletableFuture.runAsync(() -> mergeFloors(versions), writer),
                writeTimeout.toNanos()));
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
        unsavedFloors = null;
      }
    } catch (IOException e) {
      unsavedFloors = versions;
      errorLog.warn("Cannot write " + file, e);
      throw new UncheckedIOException(e);
    } finally {
      synchronized (this) {
        pendingWrites.remove(versions);
      }
    }
  }

  private void saveClusterId() {
    try {
      writeFloors(savedFloors);
    } catch (IOException e) {
      // The next floor is saved with the id.
      errorLog.warn("Cannot write " + file, e);
    }
  }

  private static Map<String, Long> getFloors(Document document) {
    return document.floors() == null ? Map.of() : document.floors();
  }

  private void writeFloors(Map<String, Long> content) throws IOException {
    AtomicFiles.write(
        file,
        Json.toBytes(
            new Document(
                FORMAT_VERSION, clusterId, content, computeChecksum(content), routingClusterId)));
  }

  private static Document readDocument(Path file, String clusterId) throws IOException {
    try {
      Document document = Json.parse(Files.readAllBytes(file), Document.class);
      checkField("format_version", FORMAT_VERSION, document.formatVersion());
      checkField("cluster_id", clusterId, document.clusterId());
      checkField("checksum", computeChecksum(getFloors(document)), document.checksum());
      return document;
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

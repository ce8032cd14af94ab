package io.flipstore.server.suppression;

import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.format.suppression.SuppressionManifest;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.cluster.LoadedLists;
import io.flipstore.server.cluster.ServingState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the suppression lists that the routing names in memory and on disk, and serves their files
 * to peers. Each table with a list has a thread, so a large list delays no other. Thread-safe.
 */
public final class SuppressionLoader implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(SuppressionLoader.class));
  private final Map<String, TableLoader> loadersByTable = new ConcurrentHashMap<>();

  /** A list is served before it is stored, so a hung disk delays no suppression. */
  private final ExecutorService diskWriter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("list-writer").daemon().factory());

  private final ServingState state;
  private final ListDirectory directory;
  private final ListSources sources;
  private final List<String> storedTables;
  private final Runnable changeListener;
  private volatile boolean isClosed;

  /** {@code changeListener} is called after the lists in {@code state} have changed. */
  public SuppressionLoader(
      Path dataDirectory,
      ServingState state,
      BlobStore bucket,
      ServiceClient client,
      Runnable changeListener) {
    this.state = state;
    this.changeListener = changeListener;
    directory = new ListDirectory(dataDirectory.resolve("suppression"));
    sources = new ListSources(directory, bucket, client, () -> state.getView().assignment());
    storedTables = listStoredTables();
  }

  /** Call it when the routing has changed. It does not block. */
  public void requestPass() {
    Set<String> tables = new HashSet<>(state.getView().isMember() ? storedTables : List.of());
    state.getView().assignment().getRouting().tables().keySet().stream()
        .filter(table -> !getRequiredLists(table).isEmpty())
        .forEach(tables::add);
    tables.forEach(table -> loadersByTable.computeIfAbsent(table, this::startLoader));
    loadersByTable.values().forEach(loader -> loader.requests.release());
  }

  public void addRoutes(HttpService service) {
    service.addRoute("GET", ListSources.PEER_PATH + "{table}/{digest}", this::sendFile);
  }

  @Override
  public void close() {
    isClosed = true;
    loadersByTable.values().forEach(loader -> loader.requests.release());
    diskWriter.shutdown();
  }

  private void sendFile(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    TableLoader loader = loadersByTable.get(exchange.getPathParameter("table"));
    ByteBuffer file =
        loader == null ? null : loader.files.get(Sha256.parse(exchange.getPathParameter("digest")));
    if (file == null) {
      throw new HttpException(404, "file_not_held", "This server does not hold the file");
    }
    // The channel writes in pieces of 8 KiB.
    Channels.newChannel(exchange.startResponse(200, "application/octet-stream", file.remaining()))
        .write(file.duplicate());
  }

  private Set<SuppressionListId> getRequiredLists(String table) {
    TableRouting routing = state.getView().assignment().getRouting().tables().get(table);
    return routing == null
        ? Set.of()
        : Stream.concat(
                Stream.of(routing.fields().getValue(TableRouting.SUPPRESSION_LIST)),
                routing.versions().stream()
                    .filter(version -> version.phase() != VersionPhase.RETAINED)
                    .map(version -> version.fields().getValue(VersionRouting.SUPPRESSION_LIST)))
            .filter(id -> !id.isNone())
            .collect(Collectors.toSet());
  }

  private List<String> listStoredTables() {
    try {
      return directory.listTables();
    } catch (IOException e) {
      errorLog.warn("Cannot list the stored suppression lists", e);
      return List.of();
    }
  }

  private TableLoader startLoader(String table) {
    TableLoader loader = new TableLoader(table);
    Thread.ofPlatform().name("list-loader").daemon().start(loader::runLoop);
    return loader;
  }

  @FunctionalInterface
  private interface DiskTask {
    void writeFiles() throws IOException;
  }

  private void runDiskTask(DiskTask task) {
    diskWriter.execute(() -> {
      try {
        task.writeFiles();
      } catch (IOException e) {
        errorLog.warn("Cannot store a suppression list, so a restart will download it", e);
      }
    });
  }

  private final class TableLoader {
    final Semaphore requests = new Semaphore(0);

    /** The content of each verified manifest and segment. */
    final Map<Sha256, ByteBuffer> files = new ConcurrentHashMap<>();

    private final Map<Sha256, SuppressionSegment> segments = new HashMap<>();
    private final Map<SuppressionListId, SuppressionManifest> manifests = new HashMap<>();
    private final Map<SuppressionListId, SuppressionList> lists = new HashMap<>();
    private final String table;
    private @Nullable Set<SuppressionListId> synchronizedLists;

    TableLoader(String table) {
      this.table = table;
    }

    void runLoop() {
      try {
        while (!isClosed) {
          requests.drainPermits();
          if (updateLists()) {
            requests.acquire();
          } else {
            Thread.sleep(RETRY_DELAY);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Returns false if a list is still missing. */
    private boolean updateLists() {
      Set<SuppressionListId> required = getRequiredLists(table);
      if (required.equals(synchronizedLists)) {
        return true;
      }
      synchronizedLists = null;
      lists.keySet().retainAll(required);
      manifests.keySet().retainAll(required);
      String problem = null;
      for (SuppressionListId id : required) {
        try {
          if (!lists.containsKey(id)) {
            lists.put(id, loadList(id));
            installLists(null);
          }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
          // Only a lack of direct memory gets here: the JVM exits if its heap is full.
          problem = "Cannot load a suppression list: " + Errors.describe(e);
          errorLog.warn(problem);
        }
      }
      installLists(problem);
      if (problem == null && !isClosed) {
        releaseUnusedFiles();
        synchronizedLists = required;
      }
      return problem == null;
    }

    private void installLists(@Nullable String problem) {
      state.setSuppressionLists(table, new LoadedLists(Map.copyOf(lists), problem));
      changeListener.run();
    }

    private SuppressionList loadList(SuppressionListId id) throws IOException {
      Sha256 digest = Sha256.parse(id.digest());
      SuppressionManifest manifest = manifests.get(id);
      if (manifest == null) {
        manifest =
            readFile(
                digest,
                content -> {
                  SuppressionManifest decoded = SuppressionManifest.decodeFile(content, digest);
                  files.put(digest, ByteBuffer.wrap(content));
                  return decoded;
                });
        manifests.put(id, manifest);
      }
      List<SuppressionSegment> loaded = new ArrayList<>();
      for (SuppressionManifest.SegmentInfo info : manifest.segments()) {
        SuppressionSegment segment = segments.get(info.digest());
        if (segment == null) {
          segment =
              readFile(
                  info.digest(),
                  content -> {
                    SuppressionSegment decoded =
                        SuppressionSegment.decodeFile(content, info).copyToDirectMemory();
                    files.put(info.digest(), decoded.getFileContent());
                    return decoded;
                  });
          segments.put(info.digest(), segment);
        }
        loaded.add(segment);
      }
      return new SuppressionList(manifest.hasher(), loaded);
    }

    private <T> T readFile(Sha256 digest, ListSources.Decoder<T> decoder) throws IOException {
      ListSources.Result<T> result = sources.readFile(table, digest, decoder);
      ByteBuffer content = files.get(digest);
      if (!result.isStored() && content != null) {
        runDiskTask(() -> directory.writeFile(table, digest, content));
      }
      return result.value();
    }

    private void releaseUnusedFiles() {
      Set<Sha256> used = new HashSet<>();
      manifests.forEach((id, manifest) -> {
        used.add(Sha256.parse(id.digest()));
        manifest.segments().forEach(info -> used.add(info.digest()));
      });
      segments.keySet().retainAll(used);
      files.keySet().retainAll(used);
      Map<Sha256, ByteBuffer> kept = Map.copyOf(files);
      runDiskTask(() -> directory.synchronizeTable(table, kept));
    }
  }
}

package io.flipstore.server.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.PatchSpec;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.pacing.ServerPacer;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses between the blob store and peers, and avoids sources that failed. Thread-safe. */
public final class FileSources implements AutoCloseable {

  private static final long MIN_PENALTY_NANOS = SECONDS.toNanos(5);
  private static final long MAX_PENALTY_NANOS = SECONDS.toNanos(60);
  private static final int PEER_WAIT_TIMEOUT_COUNT = 6;
  private static final Logger LOG = LoggerFactory.getLogger(FileSources.class);

  /** Consumes a stream. It throws {@link SourceException} for a fault of the source. */
  @FunctionalInterface
  public interface StreamReader {
    void readStream(ReadableByteChannel stream) throws IOException;
  }

  /** What a wrong checksum says about a source's copy of a file, from best to worst. */
  private enum Suspicion {
    NONE,
    POSSIBLY_CORRUPT,
    CORRUPT
  }

  private record Penalty(long startNanos, long durationNanos) {}

  private final Map<String, Penalty> penaltiesBySource = new ConcurrentHashMap<>();
  private final BucketSource bucket;
  private final ServiceClient peerClient;
  private final ServerSettings settings;
  private final TransferStatistics statistics;
  private final RateLimiter downloadLimiter;
  private final Supplier<ClusterView> view;
  private final Volumes volumes;
  private final Supplier<Inventory> inventory;

  public FileSources(
      BlobStore blobStore,
      ServiceClient peerClient,
      ServerSettings settings,
      TransferStatistics statistics,
      RateLimiter downloadLimiter,
      Supplier<ClusterView> view,
      Volumes volumes,
      Supplier<Inventory> inventory)
      throws IOException {
    this.volumes = volumes;
    this.inventory = inventory;
    bucket = new BucketSource(blobStore, settings, statistics, downloadLimiter);
    this.peerClient = peerClient;
    this.settings = settings;
    this.statistics = statistics;
    this.downloadLimiter = downloadLimiter;
    this.view = view;
  }

  /**
   * Requests the manifest of {@code build} in the background. The first request loads about 1,000
   * classes, which after a restart would otherwise happen during the next swap, while the server
   * answers lookups.
   */
  public void startWarmUp(BuildKey build) {
    String key = new FileKey(build, FileKey.MANIFEST).getObjectKey();
    Thread.ofPlatform()
        .name("blob-store-warm-up")
        .daemon()
        .start(() -> {
          try (InputStream input =
              bucket.pacedStore.openRange(key, 0, 1, settings.progressTimeout())) {
            input.transferTo(OutputStream.nullOutputStream());
          } catch (IOException e) {
            LOG.info("The warm-up request to the blob store failed: {}", Errors.describe(e));
          }
        });
  }

  /** Returns the source that rebuilds a partition from its patch, or null if it has no patch. */
  public @Nullable PartitionSource findPatch(Manifest manifest, int partition) {
    return PatchSpec.findInManifest(manifest, partition)
        .map(spec -> new PatchSource(bucket, volumes, inventory, spec))
        .orElse(null);
  }

  @Override
  public void close() {
    bucket.pacedStore.close();
  }

  public RemoteFile locateFile(FileKey file) {
    return new RemoteFile(file);
  }

  /**
   * The copies of one file. It counts failures for itself too, because a source that is healthy for
   * other files may hold a corrupt copy of this one. For one thread at a time.
   */
  public final class RemoteFile {
    private final Map<String, Integer> failureCounts = new HashMap<>();

    /** The sources of the bytes since offset 0. */
    private final Set<String> suppliers = new HashSet<>();

    /** Sources that may have caused a wrong checksum. They go last while another one progresses. */
    private final Map<String, Suspicion> suspects = new HashMap<>();

    private final FileKey file;

    /** An attempt that starts at or before this offset follows one without useful progress. */
    private long stalledOffset = -1;

    private long peerWaitEndNanos = System.nanoTime();

    private RemoteFile(FileKey file) {
      this.file = file;
    }

    /**
     * Returns whether to leave a slow blob store to the file's seeder. If all replicas shared its
     * bandwidth, none would finish early enough to supply the others.
     */
    public boolean isWaitingForPeer() {
      ServerAssignment assignment = view.get().assignment();
      return System.nanoTime() - peerWaitEndNanos < 0
          && assignment.hasOtherSeeder(file)
          && assignment.findPeers(file).isEmpty();
    }

    /** Returns whether the blob store has failed recently, and a peer can replace it. */
    public boolean isBlobStoreAvoided() {
      return findPenalizedSources().contains(bucket.getName())
          && !view.get().assignment().findPeers(file).isEmpty();
    }

    /** Passes the best source's bytes from {@code offset} to {@code reader}. */
    public void readFrom(long offset, StreamReader reader) throws IOException {
      if (offset == 0) {
        suppliers.clear();
      }
      if (offset <= stalledOffset) {
        suspects.clear();
      }
      stalledOffset = -1;
      for (PartitionSource source : rankSources()) {
        long startNanos = System.nanoTime();
        try (ReadableByteChannel stream = source.openFile(file, offset)) {
          if (stream != null) {
            if (source.equals(bucket) && stream instanceof SourceStream body && isReplica()) {
              body.raiseMinRate(computeReplicaStreamRate());
            }
            suppliers.add(source.getName());
            reader.readStream(stream);
            penaltiesBySource.remove(source.getName());
            return;
          }
        } catch (SourceException e) {
          if (e.getCause() instanceof CorruptFileException) {
            recordCorruption(source);
          } else {
            recordFailure(source);
            boolean isSlow = System.nanoTime() - startNanos >= settings.progressTimeout().toNanos();
            stalledOffset = isSlow ? Long.MAX_VALUE : offset;
          }
          if (source.equals(bucket)) {
            startPeerWaitIfSlow(startNanos);
          }
          throw new SourceException(
              "Download from " + source.getName() + " failed: " + e.getMessage(), e);
        }
      }
    }

    /** Returns whether the file is served by peers already, as in a drain or a repair. */
    private boolean isReplica() {
      ServerAssignment assignment = view.get().assignment();
      return assignment.isActivated(file.build()) && !assignment.findPeers(file).isEmpty();
    }

    /** The list always includes the blob store. */
    private List<PartitionSource> rankSources() {
      List<PartitionSource> sources = new ArrayList<>();
      for (ServerInfo peer : view.get().assignment().findPeers(file)) {
        sources.add(new PeerSource(peer, peerClient, settings, statistics, downloadLimiter));
      }
      sources.add(settings.preferPeers() ? sources.size() : 0, bucket);
      Set<String> penalized = findPenalizedSources();
      sources.sort(
          Comparator.comparing((PartitionSource source) ->
                  suspects.getOrDefault(source.getName(), Suspicion.NONE))
              .thenComparing(source -> failureCounts.getOrDefault(source.getName(), 0))
              .thenComparing(source -> penalized.contains(source.getName())));
      return sources;
    }

    private void startPeerWaitIfSlow(long attemptStartNanos) {
      long timeoutNanos = settings.progressTimeout().toNanos();
      if (System.nanoTime() - attemptStartNanos >= timeoutNanos) {
        peerWaitEndNanos = System.nanoTime() + PEER_WAIT_TIMEOUT_COUNT * timeoutNanos;
      }
    }

    /** Bytes from several sources prove nothing about the last one, so it starts again alone. */
    private void recordCorruption(PartitionSource lastSource) {
      if (suppliers.size() > 1) {
        suppliers.remove(lastSource.getName());
        suppliers.forEach(name -> suspects.putIfAbsent(name, Suspicion.POSSIBLY_CORRUPT));
      } else {
        suspects.put(lastSource.getName(), Suspicion.CORRUPT);
        recordFailure(lastSource);
      }
    }

    private void recordFailure(PartitionSource source) {
      failureCounts.merge(source.getName(), 1, Integer::sum);
      penaltiesBySource.compute(
          source.getName(),
          (_, previous) ->
              new Penalty(
                  System.nanoTime(),
                  previous == null
                      ? MIN_PENALTY_NANOS
                      : Math.min(previous.durationNanos() * 2, MAX_PENALTY_NANOS)));
    }
  }

  /** Returns the rate below which even all download threads together would delay a drain. */
  private long computeReplicaStreamRate() {
    return Math.min(
            ServerPacer.computeMinReplicaBytesPerSecond(settings),
            settings.computeMaxBytesPerSecond())
        / settings.downloadThreads();
  }

  private Set<String> findPenalizedSources() {
    long nowNanos = System.nanoTime();
    return penaltiesBySource.entrySet().stream()
        .filter(
            entry -> nowNanos - entry.getValue().startNanos() < entry.getValue().durationNanos())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}

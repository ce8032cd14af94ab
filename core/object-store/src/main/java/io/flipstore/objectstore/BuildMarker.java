package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Protects a running build from cleanup by rewriting its marker object until closed. */
public final class BuildMarker implements AutoCloseable {
  /** A build without any write for this long is abandoned. */
  public static final Duration EXPIRY = Duration.ofHours(1);

  /** The same for a purge, which must not wait that long. */
  public static final Duration PURGE_EXPIRY = Duration.ofSeconds(75);

  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(BuildMarker.class);
  private static final ScheduledExecutorService TIMER = DaemonTimers.createTimer("build-marker");

  private final BlobStore store;
  private final String key;
  private final byte[] content;
  private final Future<?> refreshTask;
  private boolean isClosed;
  private boolean isLost;

  BuildMarker(BlobStore store, String key, Duration refreshInterval) throws IOException {
    this(store, key, refreshInterval, UUID.randomUUID().toString());
  }

  private BuildMarker(BlobStore store, String key, Duration refreshInterval, String builderId)
      throws IOException {
    content =
        "{\"format_version\": 1, \"builder_id\": \"%s\"}\n".formatted(builderId).getBytes(UTF_8);
    this.store = store;
    this.key = key;
    if (!ExclusiveObjects.claimObject(store, key, content)) {
      throw new IOException(BuildRepository.describeForeignObject(key));
    }
    long intervalMillis = refreshInterval.toMillis();
    refreshTask =
        TIMER.scheduleWithFixedDelay(
            this::refreshMarker, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** All copies of one build write the same files, so one takes over the marker of another. */
  public static BuildMarker claimForCopy(BlobStore store, String key) throws IOException {
    return new BuildMarker(store, key, REFRESH_INTERVAL, "copy");
  }

  private synchronized void refreshMarker() {
    try {
      if (isClosed) {
        return;
      }
      if (isStored()) {
        store.put(key, content);
      } else {
        isLost = true;
        // A purge must see that this builder is still uploading.
        store.putIfAbsent(key, content);
      }
    } catch (IOException | RuntimeException e) { // An exception would cancel all later refreshes.
      LOG.warn("Cannot refresh the build marker: {}", e.getMessage());
    }
  }

  private boolean isStored() throws IOException {
    return Arrays.equals(store.get(key).orElse(null), content);
  }

  /**
   * Fails if the marker was deleted or replaced, because the build's files may then be missing or
   * belong to another builder. If the store is unavailable, the last refresh decides.
   */
  public synchronized void checkOwned() throws IOException {
    refreshMarker();
    if (isLost) {
      throw new IOException(
          "The build marker "
              + key
              + " was deleted or replaced while this builder was paused or disconnected, so the build was abandoned; run it again");
    }
  }

  /** Deletes the marker, unless it is another builder's. A failure is only logged: it expires. */
  @Override
  public synchronized void close() {
    isClosed = true;
    refreshTask.cancel(false);
    try {
      if (isStored()) {
        store.delete(key);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the build marker: {}", e.getMessage());
    }
  }
}

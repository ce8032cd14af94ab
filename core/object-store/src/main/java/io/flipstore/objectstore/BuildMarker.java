package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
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

  /** The same for a purge, which must not wait that long. Release 0.1.0 writes once a minute. */
  public static final Duration PURGE_EXPIRY = Duration.ofSeconds(75);

  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(BuildMarker.class);
  private static final ScheduledExecutorService TIMER = DaemonTimers.createTimer("build-marker");

  private final BlobStore store;
  private final String key;
  private final byte[] content =
      "{\"format_version\": 1, \"builder_id\": \"%s\"}\n"
          .formatted(UUID.randomUUID())
          .getBytes(UTF_8);
  private final Future<?> refreshTask;
  private boolean isClosed;

  BuildMarker(BlobStore store, String key, Duration refreshInterval) throws IOException {
    this.store = store;
    this.key = key;
    if (!ExclusiveObjects.claimObject(store, key, content)) {
      throw new IOException("Another builder is using the same build id: it has written " + key);
    }
    long intervalMillis = refreshInterval.toMillis();
    refreshTask =
        TIMER.scheduleWithFixedDelay(
            this::refreshMarker, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private synchronized void refreshMarker() {
    try {
      if (!isClosed) {
        store.put(key, content);
      }
    } catch (IOException e) {
      LOG.warn("Cannot refresh the build marker: {}", e.getMessage());
    }
  }

  /** Deletes the marker. A failure is only logged, because the marker expires. */
  @Override
  public synchronized void close() {
    isClosed = true;
    refreshTask.cancel(false);
    try {
      store.delete(key);
    } catch (IOException e) {
      LOG.warn("Cannot delete the build marker: {}", e.getMessage());
    }
  }
}

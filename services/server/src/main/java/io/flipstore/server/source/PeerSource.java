package io.flipstore.server.source;

import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.FileKey;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads files from the {@link PeerUploads} of another server. Thread-safe. */
record PeerSource(
    ServerInfo peer,
    ServiceClient client,
    ServerSettings settings,
    TransferStatistics statistics,
    RateLimiter downloadLimiter)
    implements PartitionSource {
  @Override
  public String getName() {
    return "peer " + peer.id();
  }

  @Override
  public @Nullable SourceStream openFile(FileKey file, long offset) throws SourceException {
    try {
      return new SourceStream(
          client.openStream(
              peer.httpAddress(),
              PeerUploads.formatPath(file, offset),
              Map.of(),
              settings.progressTimeout()),
          settings,
          downloadLimiter,
          byteCount -> {
            statistics.downloadedBytes.add(byteCount);
            statistics.peerDownloadedBytes.add(byteCount);
          },
          _ -> {});
    } catch (HttpException e) {
      if (PeerUploads.isRoutineRefusal(e)) {
        return null;
      }
      throw new SourceException(e);
    } catch (IOException e) {
      throw new SourceException(e);
    }
  }
}

package io.flipstore.server.transfer;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.LinkPacer;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.Volumes;

/** What all of a server's transfers share. Each part is thread-safe. */
public record TransferContext(
    ServerSettings settings,
    Volumes volumes,
    LinkPacer link,
    TransferStatistics statistics,
    StagingRate stagingRate) {
  public static TransferContext create(ServerSettings settings, Volumes volumes, LinkPacer link) {
    return new TransferContext(
        settings,
        volumes,
        link,
        new TransferStatistics(),
        new StagingRate(volumes.getPrimary(), settings.computeMaxBytesPerSecond()));
  }
}

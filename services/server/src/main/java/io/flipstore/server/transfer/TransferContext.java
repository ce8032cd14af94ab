package io.flipstore.server.transfer;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.ServerPacer;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;

/** What all of a server's transfers share. Each part is thread-safe. */
public record TransferContext(
    ServerSettings settings,
    Volumes volumes,
    ServerPacer pacer,
    TransferStatistics statistics,
    DownloadCapacity downloadCapacity) {
  public static TransferContext create(ServerSettings settings, Volumes volumes) {
    ServerPacer pacer = new ServerPacer(settings);
    for (Volume volume : volumes.getAll()) {
      pacer.addDisk(volume.getPacer(), volume.getDisk().getReadLatencies());
    }
    return new TransferContext(
        settings,
        volumes,
        pacer,
        new TransferStatistics(),
        new DownloadCapacity(volumes.getPrimary(), settings.computeMaxBytesPerSecond()));
  }

  /** Returns the rate to which a download of whole files is limited now. */
  public long getLimitBytesPerSecond() {
    return Math.min(pacer.getDownloadLimiter().getBytesPerSecond(), volumes.getBytesPerSecond());
  }
}

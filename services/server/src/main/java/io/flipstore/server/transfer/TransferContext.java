package io.flipstore.server.transfer;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.PacedDisk;
import io.flipstore.server.storage.RateLimiter;

/** What all of a server's transfers share. Each part is thread-safe. */
public record TransferContext(
    ServerSettings settings,
    DataDirectory directory,
    RateLimiter budget,
    PacedDisk disk,
    TransferStatistics statistics) {
  public static TransferContext create(
      ServerSettings settings, DataDirectory directory, boolean supportsDirectIo) {
    RateLimiter budget =
        new RateLimiter(
            settings.pacing() == ServerSettings.Pacing.NONE
                ? RateLimiter.UNLIMITED
                : settings.transferRate().bytes());
    return new TransferContext(
        settings,
        directory,
        budget,
        new PacedDisk(settings, supportsDirectIo, budget),
        new TransferStatistics());
  }
}

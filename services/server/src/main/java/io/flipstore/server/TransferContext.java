package io.flipstore.server;

/** What all of a server's transfers share. Each part is thread-safe. */
record TransferContext(
    ServerSettings settings,
    DataDirectory directory,
    RateLimiter budget,
    PacedDisk disk,
    TransferStatistics statistics) {
  static TransferContext create(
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

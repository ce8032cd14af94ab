package io.flipstore.reconciler.sizing;

/**
 * The most that one server can do inside the latency limits, and the base rates at which it
 * transfers when no deadline needs more.
 *
 * @param stagingBytesPerSecond the rate at which it can write files, patched or downloaded
 */
public record ServerCapacity(
    long diskBytes,
    long lookupsPerSecond,
    long downloadBytesPerSecond,
    long stagingBytesPerSecond,
    long baseDownloadBytesPerSecond,
    long baseStagingBytesPerSecond) {}

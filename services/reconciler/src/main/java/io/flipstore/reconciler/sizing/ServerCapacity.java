package io.flipstore.reconciler.sizing;

/**
 * The most that one server can do inside the latency limits, and the base rates at which it
 * transfers when no deadline needs more.
 *
 * @param writeBytesPerSecond the rate at which it can write files, patched or downloaded
 */
public record ServerCapacity(
    long diskBytes,
    long lookupsPerSecond,
    long downloadBytesPerSecond,
    long writeBytesPerSecond,
    long baseDownloadBytesPerSecond,
    long baseWriteBytesPerSecond) {}

package io.flipstore.server.config;

import io.flipstore.protocol.Durations;
import io.flipstore.service.ByteSize;
import io.flipstore.storage.PartitionIndex;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@code server} section of the configuration. Rates are per second.
 *
 * @param transferRate the one budget for downloads, uploads to peers, scrub and deletion
 * @param readLatencyTarget the read latency of lookups above which adaptive pacing backs off
 * @param directIo whether transfers bypass the page cache
 * @param writeSize the size of each paced write and read
 * @param downloadThreads the number of files that are downloaded at once
 * @param preferPeers whether a peer that holds a file is asked before the blob store
 * @param progressTimeout how long a source may stall, or stay under {@code minDownloadRate}
 * @param scrubInterval the time from one verification of a file to the next, or 0 for no scrub
 * @param maxDiskUsage a limit on the total size of partition files, or null for none
 * @param drainTimeout the longest wait, at shutdown, for clients to stop sending lookups
 */
public record ServerSettings(
    ByteSize transferRate,
    Pacing pacing,
    Duration readLatencyTarget,
    boolean directIo,
    ByteSize writeSize,
    int downloadThreads,
    TransferPriority transferPriority,
    boolean preferPeers,
    Duration progressTimeout,
    ByteSize minDownloadRate,
    Duration scrubInterval,
    ByteSize scrubRate,
    @Nullable ByteSize maxDiskUsage,
    Duration drainTimeout) {
  public static final String SECTION = "server";
  public static final ServerSettings DEFAULTS =
      new ServerSettings(
          /* transferRate= */ ByteSize.parse("160MB"),
          Pacing.ADAPTIVE,
          /* readLatencyTarget= */ Duration.ofMillis(2),
          /* directIo= */ true,
          /* writeSize= */ ByteSize.parse("128KiB"),
          /* downloadThreads= */ 3,
          TransferPriority.BATCH,
          // Peers take at least half of the load off the blob store. It is off because uploads use
          // the disks of servers that are answering lookups, and may cross zones. Turn it on when
          // the blob store limits the swap time. See journal/download-sources.md.
          /* preferPeers= */ false,
          /* progressTimeout= */ Duration.ofSeconds(5),
          /* minDownloadRate= */ ByteSize.parse("1MB"),
          /* scrubInterval= */ Duration.ofHours(1),
          /* scrubRate= */ ByteSize.parse("8MB"),
          /* maxDiskUsage= */ null,
          /* drainTimeout= */ Duration.ofSeconds(5));

  private static final long MAX_WRITE_BYTES = 4 << 20;
  private static final int MAX_DOWNLOAD_THREADS = 32;

  /** How the rate of transfers is chosen. */
  public enum Pacing {
    /** At most {@code transferRate}; less while lookups are slow and the deadlines allow. */
    ADAPTIVE,
    /**
     * Always {@code transferRate}, which makes the swap time predictable. Off because it ignores
     * slow lookups; turn it on to measure at a known rate. See journal/swap-tail-latency.md.
     */
    FIXED,
    /**
     * As fast as the source and the disk allow. Off because a saturated disk delays lookups; turn
     * it on as the control of a benchmark. See journal/swap-tail-latency.md.
     */
    NONE
  }

  /**
   * The Linux scheduling policy of transfer threads. NORMAL and IDLE are off because neither
   * measured better than BATCH. On a nearly saturated CPU, NORMAL favors transfers and IDLE favors
   * lookups. See journal/server-transfers.md.
   */
  public enum TransferPriority {
    NORMAL,
    /** SCHED_BATCH: a normal share of the CPU, but waking up never preempts a lookup. */
    BATCH,
    /** SCHED_IDLE: every lookup preempts a transfer, and a saturated CPU starves transfers. */
    IDLE
  }

  public ServerSettings {
    checkSetting(transferRate.bytes() > 0, "transfer_rate", transferRate, "a positive size");
    checkSetting(scrubRate.bytes() > 0, "scrub_rate", scrubRate, "a positive size");
    checkSetting(
        progressTimeout.isPositive(),
        "progress_timeout",
        Durations.format(progressTimeout),
        "a positive duration");
    checkSetting(
        downloadThreads >= 1 && downloadThreads <= MAX_DOWNLOAD_THREADS,
        "download_threads",
        downloadThreads,
        "1 to " + MAX_DOWNLOAD_THREADS);
    checkSetting(
        writeSize.bytes() > 0
            && writeSize.bytes() <= MAX_WRITE_BYTES
            && writeSize.bytes() % PartitionIndex.ALIGNMENT_BYTES == 0,
        "write_size",
        writeSize,
        "a multiple of 4KiB up to 4MiB");
  }

  private static void checkSetting(boolean isValid, String name, Object value, String expected) {
    if (!isValid) {
      throw new IllegalArgumentException(name + " is " + value + ", expected " + expected);
    }
  }
}

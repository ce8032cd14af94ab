package io.flipstore.server.config;

import io.flipstore.format.PartitionIndex;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.ByteSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code server} section of the configuration. Rates are per second.
 *
 * @param disks one directory per disk for new partition files; if empty, the data directory
 * @param transferRate a limit on the sum of downloads, uploads to peers, scrub and deletion, or
 *     null
 * @param baseNetworkRate the rate of downloads, and of uploads, unless a deadline needs more
 * @param baseDiskRate the rate at which each disk is written, unless a deadline needs more
 * @param readLatencyTarget the p90 of lookups' delay that adaptive pacing allows, or null to derive
 *     it from the p90 without transfers
 * @param directIo whether transfers bypass the page cache
 * @param writeSize the largest paced write or read
 * @param downloadThreads the number of files that are downloaded at once to each disk
 * @param preferPeers whether a peer that holds a file is asked before the blob store
 * @param progressTimeout how long a source may stall, or stay under {@code minDownloadRate}
 * @param scrubInterval the time from one verification of a file to the next, or 0 for no scrub
 * @param scrubRate the rate of the scrub, or null to cover all files twice a week
 * @param maxDiskUsage a limit on the total size of partition files, or null for none
 * @param drainTimeout the longest wait, at shutdown, for clients to stop sending lookups
 */
public record ServerSettings(
    List<Path> disks,
    @Nullable ByteSize transferRate,
    Pacing pacing,
    ByteSize baseNetworkRate,
    ByteSize baseDiskRate,
    @Nullable Duration readLatencyTarget,
    boolean directIo,
    ByteSize writeSize,
    int downloadThreads,
    TransferPriority transferPriority,
    boolean preferPeers,
    Duration progressTimeout,
    ByteSize minDownloadRate,
    Duration scrubInterval,
    @Nullable ByteSize scrubRate,
    @Nullable ByteSize maxDiskUsage,
    Duration drainTimeout) {
  public static final String SECTION = "server";
  public static final ServerSettings DEFAULTS =
      new ServerSettings(
          /* disks= */ List.of(),
          /* transferRate= */ null,
          Pacing.ADAPTIVE,
          /* baseNetworkRate= */ ByteSize.parse("100MB"),
          /* baseDiskRate= */ ByteSize.parse("250MB"),
          /* readLatencyTarget= */ null,
          /* directIo= */ true,
          /* writeSize= */ ByteSize.parse("1MiB"),
          /* downloadThreads= */ 4,
          TransferPriority.BATCH,
          // Peers take at least half of the load off the blob store. It is off because uploads use
          // the disks of servers that are answering lookups, and may cross zones. Turn it on when
          // the blob store limits the swap time. See journal/download-sources.md.
          /* preferPeers= */ false,
          /* progressTimeout= */ Duration.ofSeconds(5),
          /* minDownloadRate= */ ByteSize.parse("1MB"),
          /* scrubInterval= */ Duration.ofHours(1),
          /* scrubRate= */ null,
          /* maxDiskUsage= */ null,
          /* drainTimeout= */ Duration.ofSeconds(5));

  /** The rate of fixed pacing without {@code transferRate}. */
  private static final long FIXED_BYTES_PER_SECOND = 160_000_000;

  public static final long MIN_BASE_BYTES_PER_SECOND = 1_000_000;

  /** Includes the data directory. */
  public static final int MAX_DISK_COUNT = 32;

  private static final long MAX_WRITE_BYTES = 4 << 20;
  private static final int MAX_DOWNLOAD_THREADS = 32;

  /** How the rate of transfers is chosen. */
  public enum Pacing {
    /** What the lookups tolerate, and at least what the deadlines need. */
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
    checkSetting(
        disks.size() < MAX_DISK_COUNT,
        "disks",
        disks,
        "fewer than " + MAX_DISK_COUNT + " directories");
    checkSetting(
        transferRate == null || transferRate.bytes() > 0,
        "transfer_rate",
        transferRate,
        "a positive size");
    checkSetting(
        baseNetworkRate.bytes() >= MIN_BASE_BYTES_PER_SECOND,
        "base_network_rate",
        baseNetworkRate,
        "at least 1MB");
    checkSetting(
        baseDiskRate.bytes() >= MIN_BASE_BYTES_PER_SECOND,
        "base_disk_rate",
        baseDiskRate,
        "at least 1MB");
    checkSetting(
        scrubRate == null || scrubRate.bytes() > 0, "scrub_rate", scrubRate, "a positive size");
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

  /** Returns the limit on all transfers of the server, which is {@link Long#MAX_VALUE} for none. */
  public long computeMaxBytesPerSecond() {
    if (pacing == Pacing.NONE) {
      return Long.MAX_VALUE;
    }
    if (transferRate != null) {
      return transferRate.bytes();
    }
    return pacing == Pacing.FIXED ? FIXED_BYTES_PER_SECOND : Long.MAX_VALUE;
  }

  private static void checkSetting(
      boolean isValid, String name, @Nullable Object value, String expected) {
    if (!isValid) {
      throw new IllegalArgumentException(name + " is " + value + ", expected " + expected);
    }
  }
}

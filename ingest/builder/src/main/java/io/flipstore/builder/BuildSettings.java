package io.flipstore.builder;

import io.flipstore.format.PartitionCounts;
import io.flipstore.input.InputExpectations;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.protocol.BuildId;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The options of a build. Only {@code partitionCount}, {@code hashSeed}, {@code buildId} and {@code
 * base} affect the files that it produces.
 *
 * @param threadCount the maximum number of threads; fewer run if {@code memoryBytes} is small or
 *     records are large
 * @param memoryBytes the heap for sort buffers; input readers and uploads need some more
 * @param temporaryDirectory needs about 1.2 times the size of the keys and values
 * @param partitionCount null inherits it from the base, or chooses it from the input size
 * @param hashSeed null inherits it from the base, or derives it from the build id
 * @param buildId null chooses a random one
 * @param base selects the build that patches are made against; see {@link BaseBuild#checkSelector}
 */
public record BuildSettings(
    int threadCount,
    long memoryBytes,
    Path temporaryDirectory,
    @Nullable Integer partitionCount,
    @Nullable Long hashSeed,
    @Nullable BuildId buildId,
    String base,
    InputExpectations expectations) {
  private static final long MIN_MEMORY_BYTES = 1_000_000;
  private static final long MIN_THREAD_MEMORY_BYTES = 32 << 20;

  /**
   * The copies of one record that a thread holds while it parses, writes or reads back a partition.
   */
  private static final long RECORD_COPY_COUNT = 5;

  /** All cores, 60% of the heap and the JVM's temporary directory. */
  public static final BuildSettings DEFAULTS =
      new BuildSettings(
          Runtime.getRuntime().availableProcessors(),
          Runtime.getRuntime().maxMemory() / 5 * 3,
          Path.of(System.getProperty("java.io.tmpdir")),
          null,
          null,
          null,
          BaseBuild.LIVE,
          InputExpectations.DEFAULTS);

  public BuildSettings {
    if (threadCount < 1) {
      throw new IllegalArgumentException(
          "Invalid thread count " + threadCount + ": expected at least 1");
    }
    if (memoryBytes < MIN_MEMORY_BYTES) {
      throw new IllegalArgumentException(
          "Invalid memory size "
              + memoryBytes
              + ": expected at least "
              + MIN_MEMORY_BYTES
              + " bytes");
    }
    BaseBuild.checkSelector(base);
    if (partitionCount != null) {
      PartitionCounts.checkCount(partitionCount);
    }
  }

  public BuildSettings withThreadCount(int count) {
    return new BuildSettings(
        count,
        memoryBytes,
        temporaryDirectory,
        partitionCount,
        hashSeed,
        buildId,
        base,
        expectations);
  }

  public BuildSettings withMemoryBytes(long bytes) {
    return new BuildSettings(
        threadCount,
        bytes,
        temporaryDirectory,
        partitionCount,
        hashSeed,
        buildId,
        base,
        expectations);
  }

  public BuildSettings withTemporaryDirectory(Path directory) {
    return new BuildSettings(
        threadCount, memoryBytes, directory, partitionCount, hashSeed, buildId, base, expectations);
  }

  public BuildSettings withPartitionCount(@Nullable Integer count) {
    return new BuildSettings(
        threadCount, memoryBytes, temporaryDirectory, count, hashSeed, buildId, base, expectations);
  }

  public BuildSettings withHashSeed(@Nullable Long seed) {
    return new BuildSettings(
        threadCount,
        memoryBytes,
        temporaryDirectory,
        partitionCount,
        seed,
        buildId,
        base,
        expectations);
  }

  public BuildSettings withBuildId(@Nullable BuildId id) {
    return new BuildSettings(
        threadCount,
        memoryBytes,
        temporaryDirectory,
        partitionCount,
        hashSeed,
        id,
        base,
        expectations);
  }

  public BuildSettings withBase(String selector) {
    return new BuildSettings(
        threadCount,
        memoryBytes,
        temporaryDirectory,
        partitionCount,
        hashSeed,
        buildId,
        selector,
        expectations);
  }

  public BuildSettings withExpectations(InputExpectations newExpectations) {
    return new BuildSettings(
        threadCount,
        memoryBytes,
        temporaryDirectory,
        partitionCount,
        hashSeed,
        buildId,
        base,
        newExpectations);
  }

  /**
   * Returns settings with fewer threads and smaller buffers, which leave each thread memory for its
   * records.
   */
  BuildSettings reserveRecordMemory(int maxRecordBytes) {
    long reservedBytes = RECORD_COPY_COUNT * maxRecordBytes;
    int workerCount =
        Math.clamp(memoryBytes / (MIN_THREAD_MEMORY_BYTES + reservedBytes), 1, threadCount);
    long minBufferBytes = Math.min(memoryBytes, MIN_THREAD_MEMORY_BYTES);
    return withThreadCount(workerCount)
        .withMemoryBytes(Math.max(minBufferBytes, memoryBytes - workerCount * reservedBytes));
  }

  int getWorkerCount() {
    return Math.clamp(memoryBytes / MIN_THREAD_MEMORY_BYTES, 1, threadCount);
  }

  long getWorkerMemoryBytes() {
    return memoryBytes / getWorkerCount();
  }
}

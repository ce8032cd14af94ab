package io.flipstore.server.lookup.memory;

import com.sun.management.OperatingSystemMXBean;
import io.flipstore.runtime.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A sample of the memory of the machine and of the container. Other processes lower it as they
 * allocate, so servers that share a machine need no agreement.
 *
 * @param limitBytes the container's limit, or {@code machineBytes} if it has none
 * @param containerFreeBytes the limit less the container's usage, which includes its page cache
 * @param heapGrowthBytes what the heap of this process may still allocate
 */
record SpareMemory(
    long machineBytes,
    long machineAvailableBytes,
    long limitBytes,
    long containerFreeBytes,
    long heapGrowthBytes) {
  private static final int RESERVE_DIVISOR = 4;
  private static final String REQUEST_VARIABLE = "FLIPSTORE_MEMORY_REQUEST";

  /** Returns a function from the bytes in caches to the bytes that this process may keep there. */
  static LongUnaryOperator createBudgetFunction() {
    long maxBytes =
        computeRequestBudgetBytes(
            System.getenv(REQUEST_VARIABLE), Runtime.getRuntime().maxMemory());
    return usedBytes -> Math.min(maxBytes, measureMemory().computeBudgetBytes(usedBytes));
  }

  /**
   * Returns the cache size that leaves a quarter of the {@code request}, the bytes that a scheduler
   * has reserved for the process. Kubernetes evicts the pods that exceed theirs first.
   */
  static long computeRequestBudgetBytes(@Nullable String request, long maxHeapBytes) {
    if (request == null) {
      return Long.MAX_VALUE;
    }
    if (!request.matches("[0-9]{1,18}")) {
      throw new ConfigurationException(
          "%s must be a number of bytes, but is '%s'".formatted(REQUEST_VARIABLE, request));
    }
    long requestBytes = Long.parseLong(request);
    return Math.max(0, requestBytes - requestBytes / RESERVE_DIVISOR - maxHeapBytes);
  }

  static SpareMemory measureMemory() {
    List<String> lines;
    try {
      lines = Files.readAllLines(Path.of("/proc/meminfo"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Runtime runtime = Runtime.getRuntime();
    return new SpareMemory(
        findBytes(lines, "MemTotal:"),
        findBytes(lines, "MemAvailable:"),
        system.getTotalMemorySize(),
        system.getFreeMemorySize(),
        runtime.maxMemory() - runtime.totalMemory());
  }

  /**
   * Returns how much a process that has {@code usedBytes} in caches may keep there: at most half of
   * the limit, and only what leaves a quarter available once its heap has its full size.
   */
  long computeBudgetBytes(long usedBytes) {
    long spareBytes = machineAvailableBytes - machineBytes / RESERVE_DIVISOR;
    if (limitBytes < machineBytes) {
      spareBytes = Math.min(spareBytes, containerFreeBytes - limitBytes / RESERVE_DIVISOR);
    }
    return Math.clamp(usedBytes + spareBytes - heapGrowthBytes, 0, limitBytes / 2);
  }

  private static long findBytes(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .findFirst()
        .orElse(0);
  }
}

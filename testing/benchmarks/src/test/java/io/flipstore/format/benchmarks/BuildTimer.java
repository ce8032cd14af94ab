package io.flipstore.format.benchmarks;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Times one build, including JIT compilation and garbage collection, and prints one line. */
final class BuildTimer {
  private BuildTimer() {}

  /** Runs {@code build}, which returns the size of its output. */
  static void timeBuild(String label, RandomRecordSource source, Callable<Long> build)
      throws Exception {
    Duration startCpuTime = getCpuTime();
    long startNanos = System.nanoTime();
    long sizeBytes = build.call();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = getCpuTime().minus(startCpuTime).toNanos() / 1e9;
    double recordCount = (double) source.recordCount();
    System.out.printf(
        "%s: %.1f s, %.2f M records/s, %.2f M/CPU-s, %.2f B/record%n",
        label,
        seconds,
        recordCount / seconds / 1e6,
        recordCount / cpuSeconds / 1e6,
        sizeBytes / recordCount);
  }

  static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}

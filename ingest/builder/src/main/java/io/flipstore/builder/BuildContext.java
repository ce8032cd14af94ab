package io.flipstore.builder;

import io.flipstore.objectstore.BaseBuild;
import io.flipstore.partitioner.HashFunction;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;

/** What the phases of one build share. */
record BuildContext(
    String table,
    BuildId buildId,
    BaseBuild base,
    BuildSettings settings,
    TemporaryDirectory directory,
    BuildProgress progress) {
  /** The phases that have run in this JVM, whose code needs no further warm-up. */
  private static final Set<BuildProgress.Phase> STARTED_PHASES = ConcurrentHashMap.newKeySet();

  BuildContext reserveRecordMemory(int maxRecordBytes) {
    return new BuildContext(
        table, buildId, base, settings.reserveRecordMemory(maxRecordBytes), directory, progress);
  }

  long hashSeed() {
    return base.getHashSeed();
  }

  HashFunction createHashFunction() {
    return new KeyHasher(hashSeed())::hashKey;
  }

  /** Runs {@code task} on every worker thread, and reports {@code fraction} meanwhile. */
  <T> List<T> runPhase(BuildProgress.Phase phase, Callable<T> task, DoubleSupplier fraction)
      throws IOException {
    // Until the JIT has optimized a loop, all threads update the same profile counters in it. One
    // thread reaches the compile threshold several times sooner than 32 (journal/builder.md).
    return Workers.runInParallel(
        STARTED_PHASES.add(phase) ? 1 : settings.getWorkerCount(),
        settings.getWorkerCount(),
        task,
        () -> progress.reportProgress(phase, fraction.getAsDouble()));
  }
}

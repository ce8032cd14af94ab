package io.flipstore.format.benchmarks;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.format.Manifest;
import io.flipstore.load.data.GeneratedRecordSource;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/**
 * Times builds with and without patches, alternately, against a real blob store. Arguments:
 * CONFIGURATION_FILE RECORD_COUNT SHAPE CHANGED_PERCENT...
 */
public final class PatchBuildBenchmark {
  private static final int ROUND_COUNT = 5;

  private record Measurement(double seconds, double cpuSeconds, Manifest manifest) {}

  private PatchBuildBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    BlobStoreSettings settings =
        Configuration.load(Path.of(arguments[0]))
            .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
    try (BlobStore store = BlobStore.open(settings)) {
      for (String percent : Arrays.copyOfRange(arguments, 3, arguments.length)) {
        GeneratedTable table =
            new GeneratedTable(
                1,
                "patch-benchmark",
                RecordShape.valueOf(arguments[2]),
                Long.parseLong(arguments[1]),
                Double.parseDouble(percent));
        compareBuilds(store, table, arguments[2] + " " + percent + "%");
      }
    }
  }

  private static void compareBuilds(BlobStore store, GeneratedTable table, String label)
      throws IOException {
    BuildId baseId =
        new TableBuilder(store, BuildSettings.DEFAULTS, BuildProgress.NONE)
            .build(table.getName(), new GeneratedRecordSource(table, 1))
            .buildId();
    measureBuild(store, table, baseId.toString()); // Warms up the JIT compiler.
    for (int round = 0; round < ROUND_COUNT; round++) {
      Measurement without = measureBuild(store, table, BaseBuild.NONE);
      Measurement with = measureBuild(store, table, baseId.toString());
      double sizeBytes = (double) with.manifest().getSizeBytes();
      System.out.printf(
          "%s: %.2f GB, download %.2f%%; %.2f s -> %.2f s; CPU %.2f s -> %.2f s (%+.2f s/GB)%n",
          label,
          sizeBytes / 1e9,
          100 * with.manifest().getTransferBytes() / sizeBytes,
          without.seconds(),
          with.seconds(),
          without.cpuSeconds(),
          with.cpuSeconds(),
          (with.cpuSeconds() - without.cpuSeconds()) * 1e9 / sizeBytes);
    }
    new BuildRepository(store).deleteBuild(table.getName(), baseId);
  }

  private static Measurement measureBuild(BlobStore store, GeneratedTable table, String base)
      throws IOException {
    System.gc(); // Otherwise a full collection can fall into every second build.
    Duration startCpuTime = BuildTimer.getCpuTime();
    long startNanos = System.nanoTime();
    Manifest manifest =
        new TableBuilder(store, BuildSettings.DEFAULTS.withBase(base), BuildProgress.NONE)
            .build(table.getName(), new GeneratedRecordSource(table, 2));
    Measurement measurement =
        new Measurement(
            (System.nanoTime() - startNanos) / 1e9,
            BuildTimer.getCpuTime().minus(startCpuTime).toNanos() / 1e9,
            manifest);
    new BuildRepository(store).deleteBuild(table.getName(), manifest.buildId());
    return measurement;
  }
}

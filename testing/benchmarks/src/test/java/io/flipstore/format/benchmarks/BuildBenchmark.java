package io.flipstore.format.benchmarks;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;

/**
 * Times generating, sorting, writing and reading back, on all available cores. Finished files are
 * not uploaded. Arguments: RECORD_COUNT.
 */
public final class BuildBenchmark {
  private BuildBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    RandomRecordSource source = new RandomRecordSource(Long.parseLong(arguments[0]));
    BlobStore store = new DiscardingBlobStore();
    TableBuilder builder = new TableBuilder(store, BuildSettings.DEFAULTS, BuildProgress.NONE);
    BuildTimer.timeBuild(
        "Flipstore, threads " + BuildSettings.DEFAULTS.threadCount(),
        source,
        () -> {
          Manifest manifest = builder.build("benchmark", source);
          if (manifest.getRecordCount() != source.recordCount()) {
            throw new AssertionError(
                "Record count is "
                    + manifest.getRecordCount()
                    + ", expected "
                    + source.recordCount());
          }
          return manifest.getSizeBytes();
        });
  }
}

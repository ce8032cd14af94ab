package io.flipstore.storage.benchmarks;

import io.flipstore.bench.data.GeneratedRecordSource;
import io.flipstore.bench.data.GeneratedTable;
import io.flipstore.bench.data.RecordShape;
import io.flipstore.blobstore.BlobStore;
import io.flipstore.blobstore.InMemoryBlobStore;
import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.storage.Manifest;
import java.nio.file.Path;

/**
 * Times generating, sorting, writing and reading back, on all available cores. Finished files are
 * not uploaded. Arguments: RECORD_COUNT SHAPE.
 */
public final class BuildBenchmark {
  private BuildBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    GeneratedTable table =
        new GeneratedTable(
            1, "benchmark", RecordShape.valueOf(arguments[1]), Long.parseLong(arguments[0]));
    BlobStore store =
        new InMemoryBlobStore() {
          @Override
          public void putFile(String key, Path file) {}
        };
    TableBuilder builder = new TableBuilder(store, BuildSettings.DEFAULTS, BuildProgress.NONE);
    BuildTimer.timeBuild(
        arguments[1] + " x" + BuildSettings.DEFAULTS.threadCount(),
        table,
        () -> {
          Manifest manifest = builder.build(table.getName(), new GeneratedRecordSource(table, 1));
          if (manifest.getRecordCount() != table.getRecordCount()) {
            throw new AssertionError(
                "Record count is "
                    + manifest.getRecordCount()
                    + ", expected "
                    + table.getRecordCount());
          }
          return manifest.getSizeBytes();
        });
  }
}

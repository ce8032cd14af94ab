package io.flipstore.format.benchmarks;

import io.flipstore.builder.BuildProgress;
import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.reader.FileSource;
import io.flipstore.objectstore.BlobStoreSettings;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Times parsing alone, and a whole build without the upload, for each input that {@link
 * InputFileGenerator} wrote. Arguments: DIRECTORY RECORD_COUNT.
 */
public final class InputBenchmark {
  private static final int THREAD_COUNT = BuildSettings.DEFAULTS.threadCount();

  private InputBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    long recordCount = Long.parseLong(arguments[1]);
    TableBuilder builder =
        new TableBuilder(new DiscardingBlobStore(), BuildSettings.DEFAULTS, BuildProgress.NONE);
    System.out.println(
        "format, files, million records/s parsed and built on " + THREAD_COUNT + " cores");
    for (String extension : InputFileGenerator.EXTENSIONS) {
      for (int fileCount : InputFileGenerator.FILE_COUNTS) {
        String input =
            InputFileGenerator.getDirectory(arguments[0], extension, fileCount).toString();
        try (RecordSource source =
            FileSource.open(List.of(input), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS)) {
          // The untimed pass fills the page cache and compiles the parser.
          countRecords(source);
          System.out.printf(
              "%-8s %2d %6.1f %6.1f%n",
              extension,
              fileCount,
              measureRate(recordCount, () -> countRecords(source)),
              measureRate(recordCount, () -> builder.build("benchmark", source).getRecordCount()));
        }
      }
    }
  }

  private static double measureRate(long expectedCount, Callable<Long> task) throws Exception {
    long startNanos = System.nanoTime();
    long recordCount = task.call();
    if (recordCount != expectedCount) {
      throw new AssertionError("Record count is " + recordCount + ", expected " + expectedCount);
    }
    return 1e3 * (double) recordCount / (double) (System.nanoTime() - startNanos);
  }

  private static long countRecords(RecordSource source) throws Exception {
    try (SplitReader reader = source.openReader();
        var executor = Executors.newCachedThreadPool()) {
      Callable<Long> task =
          () -> {
            long[] count = {0};
            RecordSink sink = (_, _, _, _, _, _, _) -> count[0]++;
            while (reader.readNextSplit(sink)) {}
            return count[0];
          };
      long recordCount = 0;
      for (Future<Long> result : executor.invokeAll(Collections.nCopies(THREAD_COUNT, task))) {
        recordCount += result.get();
      }
      return recordCount;
    }
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Closed-loop readers of a table whose keys are decimal numbers from 0, and whose values start with
 * their keys.
 */
final class BulkReaders {
  /** A batch starts at one of this many keys. */
  static final int FIRST_KEY_COUNT = 8;

  private final LongAdder byteCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder warmUpFailureCount = new LongAdder();
  private final Instant warmUpEnd;

  private BulkReaders(Instant warmUpEnd) {
    this.warmUpEnd = warmUpEnd;
  }

  static void writeCsv(Path file, int keyCount, int valueBytes) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("key,value\n");
      byte[] bytes = new byte[valueBytes];
      for (int key = 0; key < keyCount; key++) {
        ThreadLocalRandom.current().nextBytes(bytes);
        writer.write(
            key
                + ","
                + (key + Base64.getEncoder().encodeToString(bytes)).substring(0, valueBytes)
                + "\n");
      }
    }
  }

  /** Runs the readers {@code TABLE:READER_COUNT:BATCH_SIZE}, and returns a summary. */
  static String readUntil(
      FlipstoreClient client, String definition, Instant warmUpEnd, BooleanSupplier isStopped)
      throws IOException, InterruptedException {
    String[] fields = definition.split(":", 3);
    int readerCount = Integer.parseInt(fields[1]);
    int batchSize = Integer.parseInt(fields[2]);
    BulkReaders readers = new BulkReaders(warmUpEnd);
    long startNanos = System.nanoTime();
    List<Long> callCounts =
        Tasks.mapConcurrently(
            Collections.nCopies(readerCount, fields[0]),
            readerCount,
            table -> {
              long callCount = 0;
              for (; !isStopped.getAsBoolean(); callCount++) {
                readers.readBatch(client, table, batchSize);
              }
              return callCount;
            });
    return "bulk %d MB/s, %d of %d calls failed (%d in warm-up)"
        .formatted(
            readers.byteCount.sum() * 1000 / (System.nanoTime() - startNanos),
            readers.failureCount.sum(),
            callCounts.stream().mapToLong(Long::longValue).sum(),
            readers.warmUpFailureCount.sum());
  }

  private void readBatch(FlipstoreClient client, String table, int batchSize) {
    int firstKey = ThreadLocalRandom.current().nextInt(FIRST_KEY_COUNT);
    List<String> keys =
        IntStream.range(firstKey, firstKey + batchSize).mapToObj(Integer::toString).toList();
    try {
      List<LookupResult> results = client.getAll(table, keys);
      for (int index = 0; index < batchSize; index++) {
        byte[] value = results.get(index).value();
        String key = keys.get(index);
        if (!key.equals(new String(value, 0, key.length(), StandardCharsets.UTF_8))) {
          throw new IllegalStateException("Wrong value for key " + key);
        }
        byteCount.add(value.length);
      }
    } catch (FlipstoreException e) {
      failureCount.increment();
      if (Instant.now().isBefore(warmUpEnd)) {
        warmUpFailureCount.increment();
      }
    }
  }
}

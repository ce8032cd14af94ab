package io.flipstore.benchmarks.tail;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.generator.ClientTarget;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Sends small lookups through a client that closed-loop bulk readers use too. Usage:
 * SharedClientLoad CONFIG HISTORY KEY_COUNT RATE END_EPOCH_SECOND BULK_TABLE READER_COUNT
 * BATCH_SIZE. The keys of the bulk table are decimal numbers from 0, and each value starts with its
 * key.
 */
final class SharedClientLoad {
  private static final int FIRST_KEY_COUNT = 8;
  private static final Duration WARM_UP = Duration.ofSeconds(4);

  private final LongAdder byteCount = new LongAdder();
  private final LongAdder callCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();

  private SharedClientLoad() {}

  public static void main(String[] arguments) throws Exception {
    FlipstoreClient client = FlipstoreClient.builder().configFile(arguments[0]).zone("a").build();
    SharedClientLoad bulk = new SharedClientLoad();
    long endMillis = 1000 * Long.parseLong(arguments[4]);
    Callable<Void> reader =
        () -> {
          while (System.currentTimeMillis() < endMillis) {
            bulk.readBatch(client, arguments[5], Integer.parseInt(arguments[7]));
          }
          return null;
        };
    try (LoadGenerator load =
            LoadGenerator.start(
                TargetKind.LOOKUP,
                List.of(new ClientTarget("a", client)),
                Dataset.ofTable("bench", Long.parseLong(arguments[2])),
                Workload.ofRate(Double.parseDouble(arguments[3])),
                WARM_UP,
                Path.of(arguments[1]));
        ExecutorService readers = Executors.newCachedThreadPool()) {
      load.awaitMeasuredTime(Duration.ZERO);
      for (Future<Void> result :
          readers.invokeAll(Collections.nCopies(Integer.parseInt(arguments[6]), reader))) {
        result.get();
      }
      System.out.printf(
          "bulk: %d MB/s, %d of %d calls failed%n",
          bulk.byteCount.sum() / 1000 / load.getMeasuredTime().toMillis(),
          bulk.failureCount.sum(),
          bulk.callCount.sum());
    }
  }

  private void readBatch(FlipstoreClient client, String table, int batchSize) {
    int firstKey = ThreadLocalRandom.current().nextInt(FIRST_KEY_COUNT);
    List<String> keys =
        IntStream.range(firstKey, firstKey + batchSize).mapToObj(Integer::toString).toList();
    callCount.increment();
    try {
      List<LookupResult> results = client.getAll(table, keys);
      for (int index = 0; index < batchSize; index++) {
        byte[] value = results.get(index).value();
        String key = keys.get(index);
        if (!key.equals(new String(value, 0, key.length(), UTF_8))) {
          throw new IllegalStateException("Wrong value for key " + key);
        }
        byteCount.add(value.length);
      }
    } catch (FlipstoreException e) {
      failureCount.increment();
    }
  }
}

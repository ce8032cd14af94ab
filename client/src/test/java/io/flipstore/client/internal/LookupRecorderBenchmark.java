package io.flipstore.client.internal;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.wire.LookupHistogram;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Times the recording of a call. Run it with {@code testing/benchmarks/measure-client recording}.
 */
final class LookupRecorderBenchmark {
  private static final int REQUEST_COUNT = 1024;
  private static final int CALL_COUNT = 50_000_000;

  private LookupRecorderBenchmark() {}

  public static void main(String[] arguments) {
    for (int run = 0; run < 3; run++) {
      for (int tableCount : List.of(1, 200)) {
        measureRecording(tableCount);
      }
    }
  }

  private static void measureRecording(int tableCount) {
    ClientState state =
        new ClientState(
            ClientSettings.parseValues(Map.of("bootstrap", "localhost:1")), FloorMode.INSTANCE);
    Map<String, TableRouting> tables = new HashMap<>();
    List<Request<?>> requests = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      String table = "table-" + random.nextInt(tableCount);
      tables.put(table, new TableRouting(table, Map.of(), List.of()));
      Request<?> request =
          new Request<>(
              table, new byte[1][], 0, -random.nextLong(3_000_000), 1, results -> results);
      request.results[0] = new LookupResult(1, random.nextBoolean() ? new byte[0] : null);
      requests.add(request);
    }
    state.routing.routingLog.publish(new Routing("cluster", 1, Map.of(), Map.of(), tables));
    LookupRecorder recorder = new LookupRecorder(state);
    long startNanos = System.nanoTime();
    for (int call = 0; call < CALL_COUNT; call++) {
      recorder.recordSuccess(requests.get(call % REQUEST_COUNT), 0);
    }
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    long recordedCount =
        recorder.drainCounts().values().stream().mapToLong(LookupHistogram::getCallCount).sum();
    System.out.printf("%d tables: %.1f ns per call%n", tableCount, elapsedNanos / recordedCount);
  }
}

package io.flipstore.client.benchmarks;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the client's own CPU per lookup at Poisson arrivals: the time inside {@code getAsync},
 * and the CPU time of the client's event loops. Pacing and checking run on this thread and are not
 * counted; neither are the JIT compiler and the garbage collector.
 *
 * <p>Arguments: {@code CONFIG_FILE RATE...}, for a cluster on which {@code flipstore bench publish
 * 1} has run.
 */
public final class ClientCpuBenchmark {
  private static final GeneratedTable TABLE =
      new GeneratedTable(1, "bench", RecordShape.BINARY, 1_000_000);
  private static final long DURATION_NANOS = SECONDS.toNanos(5);
  private static final int WARM_UP_RATE = 10_000;

  private record Lookup(long keyIndex, CompletableFuture<LookupResult> future) {
    void checkAnswer() {
      LookupResult result = future.join();
      if (!TABLE.matchesAnswer(keyIndex, 1, result.isPresent() ? result.value() : null)) {
        throw new IllegalStateException("Wrong answer for key index " + keyIndex);
      }
    }
  }

  private ClientCpuBenchmark() {}

  public static void main(String[] arguments) {
    try (FlipstoreClient client =
        FlipstoreClient.builder().configFile(Path.of(arguments[0])).zone("a").build()) {
      measureRate(client, WARM_UP_RATE);
      for (int index = 1; index < arguments.length; index++) {
        System.out.println(measureRate(client, Integer.parseInt(arguments[index])));
      }
    }
  }

  private static String measureRate(FlipstoreClient client, int lookupsPerSecond) {
    SplittableRandom random = new SplittableRandom();
    ArrayDeque<Lookup> pending = new ArrayDeque<>();
    long lookupCount = 0;
    long callerNanos = 0;
    long startThreadNanos = readClientThreadNanos();
    long dueNanos = System.nanoTime();
    for (long endNanos = dueNanos + DURATION_NANOS; dueNanos < endNanos; lookupCount++) {
      long keyIndex = random.nextLong(TABLE.getKeySpaceSize());
      byte[] key = TABLE.getKey(keyIndex);
      long startNanos;
      while ((startNanos = System.nanoTime()) < dueNanos) {
        if (!pending.isEmpty() && pending.getFirst().future.isDone()) {
          pending.removeFirst().checkAnswer();
        }
      }
      CompletableFuture<LookupResult> future = client.getAsync(TABLE.getName(), key);
      callerNanos += System.nanoTime() - startNanos;
      pending.add(new Lookup(keyIndex, future));
      dueNanos += (long) (random.nextExponential() * 1e9 / lookupsPerSecond);
    }
    pending.forEach(Lookup::checkAnswer);
    return String.format(
        Locale.ROOT,
        "{\"rate\": %d, \"caller_micros\": %.1f, \"client_thread_micros\": %.1f}",
        lookupsPerSecond,
        callerNanos / 1e3 / lookupCount,
        (readClientThreadNanos() - startThreadNanos) / 1e3 / lookupCount);
  }

  private static long readClientThreadNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("flipstore-client-io"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

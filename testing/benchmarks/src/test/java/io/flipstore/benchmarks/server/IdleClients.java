package io.flipstore.benchmarks.server;

import io.flipstore.client.FlipstoreClient;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Starts many clients at once, and keeps them subscribed until it is stopped. Usage: IdleClients
 * CONFIG COUNT
 */
final class IdleClients {
  private IdleClients() {}

  public static void main(String[] arguments) throws Exception {
    Callable<FlipstoreClient> connector =
        () -> FlipstoreClient.builder().configFile(arguments[0]).zone("a").build();
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<FlipstoreClient> client :
          threads.invokeAll(Collections.nCopies(Integer.parseInt(arguments[1]), connector))) {
        client.get();
      }
    }
    System.out.printf(
        "%s clients were ready after %d ms%n",
        arguments[1], (System.nanoTime() - startNanos) / 1_000_000);
    Thread.currentThread().join();
  }
}

package io.flipstore.load.generator;

import io.flipstore.client.ClientMetrics;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.runtime.Configuration;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Sends requests through one instance of the Java client. */
public final class ClientTarget implements LoadTarget {
  private static final Optional<Method> PING_COUNT_ACCESSOR = findAccessor("pingCount");
  private static final Optional<Method> CACHE_HIT_COUNT_ACCESSOR = findAccessor("cacheHitCount");

  private final String zone;
  private final FlipstoreClient client;

  public ClientTarget(String zone, FlipstoreClient client) {
    this.zone = zone;
    this.client = client;
  }

  /** Connects {@code clientsPerZone} clients in each zone, or in the configuration's if none. */
  public static List<LoadTarget> connectClients(
      Configuration configuration, List<String> zones, int clientsPerZone) {
    List<LoadTarget> targets = new ArrayList<>();
    try {
      for (String zone :
          zones.isEmpty() ? List.of(configuration.findZone().orElse(NO_ZONE)) : zones) {
        ClientSettings settings =
            ClientConfigurations.createSettings(configuration, zone.equals(NO_ZONE) ? null : zone);
        for (int index = 0; index < clientsPerZone; index++) {
          targets.add(new ClientTarget(zone, ClientFactory.connect(settings)));
        }
      }
      return targets;
    } catch (RuntimeException e) {
      targets.forEach(LoadTarget::close);
      throw e;
    }
  }

  @Override
  public String getZone() {
    return zone;
  }

  @Override
  @SuppressWarnings(
      "FutureReturnValueIgnored") // An exception leaves the request pending, which is an error.
  public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
    if (keys.size() == 1) {
      client
          .getAsync(table, keys.getFirst())
          .whenComplete((result, error) -> {
            if (error == null) {
              reportResults(List.of(result), listener);
            } else {
              reportFailure(error, listener);
            }
          });
    } else {
      client
          .getAllAsync(table, keys)
          .thenAccept(results -> reportResults(results, listener))
          .exceptionally(error -> {
            reportFailure(error, listener);
            return null;
          });
    }
  }

  @Override
  public Statistics getStatistics() {
    ClientMetrics metrics = client.getMetrics();
    long requestCount =
        metrics.lookupCount()
            + metrics.hedgeCount()
            + metrics.retryCount()
            + readCount(PING_COUNT_ACCESSOR, metrics)
            - readCount(CACHE_HIT_COUNT_ACCESSOR, metrics);
    return new Statistics(
        metrics.lookupCount(),
        requestCount,
        metrics.hedgeCount(),
        metrics.crossZoneAnswerCount(),
        metrics.connectionCount());
  }

  @Override
  public void close() {
    client.close();
  }

  /** Uses reflection, because benchmarks run this class on the client jars of any release. */
  private static Optional<Method> findAccessor(String name) {
    return Arrays.stream(ClientMetrics.class.getMethods())
        .filter(method -> method.getName().equals(name))
        .findAny();
  }

  private static long readCount(Optional<Method> accessor, ClientMetrics metrics) {
    try {
      return accessor.isEmpty() ? 0 : (long) accessor.get().invoke(metrics);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot call " + accessor, e);
    }
  }

  private static void reportResults(List<LookupResult> results, ResponseListener listener) {
    for (int position = 0; position < results.size(); position++) {
      listener.onAnswer(
          position, results.get(position).version(), results.get(position).valueOrNull());
    }
    listener.onSuccess();
  }

  private static void reportFailure(Throwable error, ResponseListener listener) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : null;
    listener.onFailure((cause == null ? error : cause).getClass().getSimpleName());
  }
}

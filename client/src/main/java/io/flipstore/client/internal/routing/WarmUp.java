package io.flipstore.client.internal.routing;

import io.flipstore.client.FlipstoreException;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the lookup path before the first real lookup, once per JVM. It looks up keys
 * of a synthetic table whose requests travel as pings, so that no table's statistics are affected.
 */
public final class WarmUp {
  /** Not a valid table name, so callers cannot reach the table. */
  public static final String TABLE = "";

  /** Not a valid version number. */
  public static final long VERSION = 0;

  private static final int LOOKUP_COUNT = 1000;
  private static final int MAX_REPLICA_COUNT = 6;
  private static final int SERVED_PARTITION = 0;
  private static final int UNSERVED_PARTITION = 1;
  private static final int PARTITION_COUNT = 2;
  private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final AtomicBoolean HAS_RUN = new AtomicBoolean();

  private WarmUp() {}

  public static void runOnce(Consumer<byte[]> blockingLookup) {
    if (HAS_RUN.getAndSet(true)) {
      return;
    }
    byte[] servedKey = findKey(SERVED_PARTITION);
    long startNanos = System.nanoTime();
    try {
      for (int count = 0;
          count < LOOKUP_COUNT && System.nanoTime() - startNanos < MAX_DURATION_NANOS;
          count++) {
        blockingLookup.accept(servedKey);
      }
      // Always fails, which loads the error path.
      blockingLookup.accept(findKey(UNSERVED_PARTITION));
    } catch (FlipstoreException e) {
      LoggerFactory.getLogger(WarmUp.class).debug("Warm-up ended", e);
    }
  }

  static TableRouting createTableRouting(Routing routing, ConnectionPool pool) {
    List<Replica> replicas =
        routing.servers().keySet().stream()
            .filter(number -> {
              Endpoint endpoint = pool.findEndpoint(number);
              return endpoint != null
                  && endpoint.isReady(/* needsConnection= */ false)
                  && !endpoint.isCrossZone;
            })
            .limit(MAX_REPLICA_COUNT)
            .map(number -> new Replica(number, true))
            .toList();
    VersionRouting version =
        new VersionRouting(
            VERSION, new BuildId(0), 0, VersionPhase.ACTIVATED, List.of(replicas, List.of()));
    return new TableRouting(TABLE, Map.of(), List.of(version));
  }

  private static byte[] findKey(int partition) {
    KeyHasher hasher = new KeyHasher(0);
    byte[] key = new byte[16];
    while (KeyHasher.getPartition(hasher.hashKey(key), PARTITION_COUNT) != partition) {
      key[0]++;
    }
    return key;
  }
}

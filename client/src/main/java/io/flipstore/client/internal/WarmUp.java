package io.flipstore.client.internal;

import io.flipstore.client.FlipstoreException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the lookup path before the first real lookup, once per JVM. It looks up keys
 * of a synthetic table whose requests travel as pings, so that no table's statistics are affected.
 */
final class WarmUp {
  /** Not a valid table name, so callers cannot reach the table. */
  static final String TABLE = "";

  /** Not a valid version number. */
  static final long VERSION = 0;

  private static final int LOOKUP_COUNT = 1000;
  private static final int MAX_REPLICA_COUNT = 6;
  private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final AtomicBoolean HAS_RUN = new AtomicBoolean();

  private WarmUp() {}

  static void runOnce(Runnable blockingLookup) {
    if (HAS_RUN.getAndSet(true)) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      for (int count = 0;
          count < LOOKUP_COUNT && System.nanoTime() - startNanos < MAX_DURATION_NANOS;
          count++) {
        blockingLookup.run();
      }
    } catch (FlipstoreException e) {
      LoggerFactory.getLogger(WarmUp.class).debug("Warm-up ended early", e);
    }
  }

  static TableRouting createTableRouting(Routing routing, ConnectionPool pool) {
    List<Replica> replicas =
        routing.servers().keySet().stream()
            .filter(number -> {
              Endpoint endpoint = pool.findEndpoint(number);
              return endpoint != null && endpoint.isEstablished() && !endpoint.isCrossZone;
            })
            .limit(MAX_REPLICA_COUNT)
            .map(number -> new Replica(number, true))
            .toList();
    VersionRouting version =
        new VersionRouting(VERSION, new BuildId(0), 0, VersionPhase.ACTIVATED, List.of(replicas));
    return new TableRouting(TABLE, Map.of(), List.of(version));
  }
}

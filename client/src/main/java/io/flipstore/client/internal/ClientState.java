package io.flipstore.client.internal;

import io.flipstore.client.LookupListener;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that the event loops of one client share. Thread-safe. */
final class ClientState {
  final ClientSettings settings;
  final Credentials credentials;
  final FloorMode floorMode;
  final RoutingLog routingLog = new RoutingLog(0);
  final LongAdder lookupCount = new LongAdder();
  final LongAdder errorCount = new LongAdder();
  final LongAdder hedgeCount = new LongAdder();
  final LongAdder retryCount = new LongAdder();
  final LongAdder crossZoneAnswerCount = new LongAdder();

  /**
   * Describes current routing whose revision is below the client's, as after a re-creation of the
   * cluster under the same id.
   */
  volatile @Nullable String revisionConflict;

  volatile @Nullable LookupListener lookupListener;

  private final ConcurrentMap<String, VersionRule> versionRules = new ConcurrentHashMap<>();

  /**
   * Saves decoding the routing for each lookup. A table never leaves a dataset that it has joined.
   */
  private final ConcurrentMap<String, String> joinedDatasets = new ConcurrentHashMap<>();

  private List<EventLoop> largeValueLoops = List.of();
  private int largeValueConnectionCount;

  ClientState(ClientSettings settings, FloorMode floorMode) {
    this.settings = settings;
    this.credentials = new Credentials(settings);
    this.floorMode = floorMode;
  }

  /** Returns the configured cluster id, else that of the routing, else the empty string. */
  String getClusterId() {
    return Objects.requireNonNullElse(settings.clusterId(), routingLog.getRouting().clusterId());
  }

  /** Returns the rule of a table or dataset. */
  VersionRule getVersionRule(String name) {
    return versionRules.computeIfAbsent(name, unused -> new VersionRule());
  }

  /** Returns the rule of the table's dataset, which replaces the table's own once it has joined. */
  synchronized VersionRule resolveVersionRule(TableRouting table) {
    VersionRule rule = getVersionRule(table.getDataset());
    VersionRule previous = versionRules.put(table.name(), rule);
    if (previous != null && !previous.equals(rule)) {
      previous.mergeInto(rule);
    }
    return rule;
  }

  String getDataset(String table) {
    String dataset = joinedDatasets.get(table);
    if (dataset == null) {
      TableRouting routing = routingLog.getRouting().tables().get(table);
      dataset = routing == null ? table : routing.getDataset();
      if (!dataset.equals(table)) {
        joinedDatasets.put(table, dataset);
      }
    }
    return dataset;
  }

  boolean hasVersionRule(String table) {
    return !table.equals(WarmUp.TABLE) && versionRules.containsKey(table);
  }

  synchronized EventLoop selectLargeValueLoop() {
    if (largeValueLoops.isEmpty()) {
      largeValueLoops =
          SharedThreads.LARGE_VALUE_LOOPS.acquireEventLoops(SharedThreads.LARGE_VALUE_THREAD_COUNT);
    }
    return largeValueLoops.get(Math.floorMod(largeValueConnectionCount++, largeValueLoops.size()));
  }

  synchronized void releaseLargeValueLoops() {
    if (!largeValueLoops.isEmpty()) {
      largeValueLoops = List.of();
      SharedThreads.LARGE_VALUE_LOOPS.releaseEventLoops();
    }
  }

  void resetCounters() {
    Stream.of(lookupCount, errorCount, hedgeCount, retryCount, crossZoneAnswerCount)
        .forEach(LongAdder::reset);
  }
}

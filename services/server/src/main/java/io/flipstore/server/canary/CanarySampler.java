package io.flipstore.server.canary;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.cache.KeyProber;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.system.BackgroundLoop;
import io.flipstore.server.lookup.system.BlockingCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the evidence for the leader's canary check. From a version's first flip until its
 * predecessor retires, it looks up a sample of the requested keys in both. Thread-safe.
 */
public final class CanarySampler implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

  /** Shared by the tables with keys to probe. It bounds the extra reads. */
  private static final int KEYS_PER_ROUND = 32;

  record VersionPair(String table, VersionRouting baseline, VersionRouting version) {}

  private final ServingState state;
  private final LookupServer lookupServer;
  private final ServiceClient peerClient;
  private final IntConsumer lookupPacer;
  private final ReplicaProber prober = new ReplicaProber(this::sendRequest);
  private final BackgroundLoop loop;
  private volatile Map<VersionTraffic, CanaryReport> reports = Map.of();

  // Only the loop uses these.
  private final KeyProber localProber;
  private Map<VersionTraffic, KeyComparison> comparisons = Map.of();

  /** {@code lookupPacer} blocks until the server may do the given number of background lookups. */
  public CanarySampler(
      ServingState state,
      LookupServer lookupServer,
      ServiceClient peerClient,
      IntConsumer lookupPacer) {
    this.lookupPacer = lookupPacer;
    this.state = state;
    this.lookupServer = lookupServer;
    this.peerClient = peerClient;
    localProber = lookupServer.createProber();
    loop = new BackgroundLoop("canary-sampler", this::runRound);
    loop.start();
  }

  /** Answers the probes of other servers. */
  public void addRoutes(HttpService service) {
    service.addJsonRoute(
        "POST",
        ProbeRequest.PATH,
        exchange -> {
          exchange.requireRight(Right.NODE);
          ProbeRequest request =
              exchange.readJson(ProbeRequest.class, Exchange.MAX_NODE_BODY_BYTES);
          return BlockingCalls.runCall(() -> request.probeKeys(lookupServer.createProber()));
        });
  }

  /** Returns the results for the version that {@code traffic} belongs to, or null if none yet. */
  public @Nullable CanaryReport findReport(VersionTraffic traffic) {
    return reports.get(traffic);
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration runRound() {
    ClusterView view = state.getView();
    ServerAssignment assignment = view.assignment();
    ServerInfo self = assignment.getSelf();
    List<VersionPair> pairs = findPairs(assignment.getRouting());
    discardUnusedSamples(assignment.getRouting(), pairs);
    if (self == null || pairs.isEmpty()) {
      comparisons = Map.of();
      reports = Map.of();
      return IDLE_INTERVAL;
    }
    int busyCount =
        Math.toIntExact(
            pairs.stream()
                .map(pair -> getTraffic(pair.table, pair.version))
                .filter(this::hasWork)
                .count());
    int sharedKeyCount = Math.ceilDiv(KEYS_PER_ROUND, Math.max(1, busyCount));
    Map<VersionTraffic, KeyComparison> nextComparisons = new HashMap<>();
    Map<VersionTraffic, CanaryReport> nextReports = new HashMap<>();
    for (VersionPair pair : pairs) {
      VersionTraffic traffic = getTraffic(pair.table, pair.version);
      KeyComparison comparison = comparisons.get(traffic);
      if (comparison == null || comparison.getBaselineVersion() != pair.baseline.version()) {
        comparison = new KeyComparison(pair.baseline.version());
      }
      comparison.updateShare(view.leases().getCanaryShare(pair.table, pair.version.version()));
      if (comparison.isComplete()) {
        traffic.discardRequestedKeys();
        comparison.updateLookupCount(traffic.getLookupCount());
      } else {
        comparison.setHitRateFallen(
            traffic.hasHitRateFallen(getTraffic(pair.table, pair.baseline)));
        comparison.runRound(
            traffic.getRequestedKeys(),
            traffic.getLookupCount(),
            sharedKeyCount,
            new PairProber(prober, lookupPacer, assignment.getRouting(), self, pair));
      }
      nextComparisons.put(traffic, comparison);
      CanaryReport report = comparison.findReport();
      if (report != null) {
        nextReports.put(traffic, report);
      }
    }
    comparisons = nextComparisons;
    reports = nextReports;
    return ROUND_INTERVAL;
  }

  /**
   * A version that is still downloading keeps its sample, so that it includes its first lookups.
   */
  private void discardUnusedSamples(Routing routing, List<VersionPair> pairs) {
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        if (version.phase() != VersionPhase.DOWNLOADING
            && pairs.stream()
                .noneMatch(pair ->
                    pair.table.equals(table.name())
                        && pair.version.version() == version.version())) {
          getTraffic(table.name(), version).discardRequestedKeys();
        }
      }
    }
  }

  private VersionTraffic getTraffic(String table, VersionRouting version) {
    return lookupServer.getTraffic(table, version.version(), version.buildId());
  }

  private boolean hasWork(VersionTraffic traffic) {
    KeyComparison comparison = comparisons.get(traffic);
    return comparison == null
        ? traffic.getLookupCount() > 0
        : comparison.hasWork(traffic.getLookupCount());
  }

  /** Returns the two newest activated versions of each table, if their builds differ. */
  static List<VersionPair> findPairs(Routing routing) {
    List<VersionPair> pairs = new ArrayList<>();
    for (TableRouting table : routing.tables().values()) {
      List<VersionRouting> activated =
          table.versions().stream()
              .filter(version -> version.phase() == VersionPhase.ACTIVATED)
              .toList();
      if (activated.size() > 1
          && !activated.get(activated.size() - 2).buildId().equals(activated.getLast().buildId())) {
        pairs.add(
            new VersionPair(
                table.name(), activated.get(activated.size() - 2), activated.getLast()));
      }
    }
    return pairs;
  }

  private List<ProbeResult> sendRequest(ServerInfo server, ProbeRequest request)
      throws IOException {
    if (server.equals(state.getView().assignment().getSelf())) {
      return request.probeKeys(localProber);
    }
    return List.of(
        peerClient.postJson(
            server.httpAddress(), ProbeRequest.PATH, request, ProbeResult[].class, PEER_TIMEOUT));
  }
}

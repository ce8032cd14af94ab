package io.flipstore.server.canary;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.system.BackgroundLoop;
import io.flipstore.server.lookup.system.BlockingCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the evidence for the leader's canary check. From a version's first flip until its
 * predecessor retires, it looks up a sample of the requested keys in both. Thread-safe.
 */
public final class CanarySampler implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Shared by the tables with lookups. It bounds the extra reads, and the weight of one large
   * batch.
   */
  private static final int KEYS_PER_ROUND = 32;

  /** No results are reported until this many rounds after the first key, to outlast a burst. */
  private static final int MIN_ROUND_COUNT = 10;

  private static final int MAX_KEY_COUNT = 10_000;

  record VersionPair(String table, VersionRouting baseline, VersionRouting version) {}

  /** {@code keyHashes} has each counted key, so that none counts twice. Only the loop uses it. */
  private record Comparison(
      CanaryReport report, int roundCount, Set<Long> keyHashes, SampleWindow window) {}

  private final ServingState state;
  private final LookupServer lookupServer;
  private final ServiceClient peerClient;
  private final ReplicaProber prober = new ReplicaProber(this::sendRequest);
  private final BackgroundLoop loop;
  private volatile Map<VersionTraffic, Comparison> comparisons = Map.of();

  public CanarySampler(ServingState state, LookupServer lookupServer, ServiceClient peerClient) {
    this.state = state;
    this.lookupServer = lookupServer;
    this.peerClient = peerClient;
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
    Comparison comparison = comparisons.get(traffic);
    return comparison == null || comparison.roundCount < MIN_ROUND_COUNT ? null : comparison.report;
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration runRound() {
    ServerAssignment assignment = state.getView().assignment();
    ServerInfo self = assignment.getSelf();
    List<VersionPair> pairs = findPairs(assignment.getRouting());
    if (self == null || pairs.isEmpty()) {
      comparisons = Map.of();
      return IDLE_INTERVAL;
    }
    int busyCount =
        Math.toIntExact(
            pairs.stream()
                .map(pair -> getTraffic(pair.table, pair.version))
                .filter(this::hasNewLookups)
                .count());
    int sharedKeyCount = Math.ceilDiv(KEYS_PER_ROUND, Math.max(1, busyCount));
    Map<VersionTraffic, Comparison> next = new HashMap<>();
    for (VersionPair pair : pairs) {
      VersionTraffic traffic = getTraffic(pair.table, pair.version);
      Comparison previous = comparisons.get(traffic);
      if (previous == null || previous.report.baselineVersion() != pair.baseline.version()) {
        previous =
            new Comparison(
                CanaryReport.createEmpty(pair.baseline.version()),
                0,
                new HashSet<>(),
                new SampleWindow());
      }
      CanaryReport report = previous.report;
      Set<Long> keyHashes = previous.keyHashes;
      KeyHasher hasher = new KeyHasher(pair.version.hashSeed());
      SampleWindow window = previous.window;
      window.recordRound(
          traffic.getLookupCount() + getTraffic(pair.table, pair.baseline).getLookupCount());
      List<byte[]> keys =
          traffic.requestedKeys.takeUniformSample(
              keyHashes.size() < MAX_KEY_COUNT ? window.getKeyCount(sharedKeyCount) : 0);

      keys.removeIf(key -> keyHashes.contains(hasher.hashKey(key)));
      report =
          report.addCounts(
              compareVersions(
                  assignment.getRouting(),
                  self,
                  pair,
                  keys,
                  key -> keyHashes.add(hasher.hashKey(key)),
                  traffic.getLookupCount() - report.lookupCount()));
      next.put(
          traffic,
          new Comparison(
              report, report.keyCount() == 0 ? 0 : previous.roundCount + 1, keyHashes, window));
    }
    comparisons = next;
    return ROUND_INTERVAL;
  }

  private VersionTraffic getTraffic(String table, VersionRouting version) {
    return lookupServer.getTraffic(table, version.version(), version.buildId());
  }

  private boolean hasNewLookups(VersionTraffic traffic) {
    Comparison previous = comparisons.get(traffic);
    return traffic.getLookupCount() > (previous == null ? 0 : previous.report.lookupCount());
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

  private CanaryReport compareVersions(
      Routing routing,
      ServerInfo self,
      VersionPair pair,
      List<byte[]> keys,
      Predicate<byte[]> isFirstResult,
      long lookupCount) {
    List<ProbeResult> baselineResults =
        prober.probeKeys(routing, self, pair.table, pair.baseline, keys);
    List<ProbeResult> results = prober.probeKeys(routing, self, pair.table, pair.version, keys);
    int keyCount = 0;
    int baselineHitCount = 0;
    int hitCount = 0;
    int errorCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      ProbeResult baselineResult = baselineResults.get(index);
      ProbeResult result = results.get(index);
      if (baselineResult.isAnswer()
          && result != ProbeResult.NOT_HELD
          && isFirstResult.test(keys.get(index))) {
        keyCount++;
        baselineHitCount += baselineResult == ProbeResult.PRESENT && result.isAnswer() ? 1 : 0;
        hitCount += result == ProbeResult.PRESENT ? 1 : 0;
        errorCount += result == ProbeResult.FAILED ? 1 : 0;
      }
    }
    return new CanaryReport(
        pair.baseline.version(), lookupCount, keyCount, baselineHitCount, hitCount, errorCount);
  }

  private List<ProbeResult> sendRequest(ServerInfo server, ProbeRequest request)
      throws IOException {
    if (server.equals(state.getView().assignment().getSelf())) {
      return request.probeKeys(lookupServer.createProber());
    }
    return List.of(
        peerClient.postJson(
            server.httpAddress(), ProbeRequest.PATH, request, ProbeResult[].class, PEER_TIMEOUT));
  }
}

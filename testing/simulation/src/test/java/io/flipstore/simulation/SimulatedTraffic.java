package io.flipstore.simulation;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Gives the servers lookups, and the canary results that the real sampler would report. */
final class SimulatedTraffic {
  /** The builds that lack the keys which all other builds have. */
  final Set<BuildId> badBuilds = new HashSet<>();

  /** The zones whose clients send lookups. */
  final Set<String> zones = new HashSet<>();

  /** The lookups that each sample adds to a server's canary results. */
  int sampledLookupCount = 1000;

  /** The rate that each server with traffic reports. */
  double lookupsPerSecond = 1000;

  /** The zones whose clients request only ten distinct keys. */
  final Set<String> pollingZones = new HashSet<>();

  /** The zones whose keys a bad build still has. */
  final Set<String> unaffectedZones = new HashSet<>();

  /** The distinct keys that each sample adds to a server's results, up to 1000. */
  int sampledKeyCount = 1000;

  /** If set, gives the size of a server's results from the number of its earlier samples. */
  LongUnaryOperator keyCountByRound;

  /** The share of the requested keys that a good build has. */
  double hitRate = 0.9;

  /** Whether the clients have no zone, and so ask for the oldest version that any zone has. */
  boolean hasZonelessClients;

  private final String table;

  /** A server reports by version number, so only one table can have traffic. */
  SimulatedTraffic(SimulatedCluster cluster, String table, Collection<String> zones) {
    this.table = table;
    this.zones.addAll(zones);
    cluster.scheduler.scheduleRepeatedly(
        () -> 200, () -> cluster.servers.forEach(this::sampleKeys));
  }

  private void sampleKeys(SimulatedServer server) {
    server.trafficTable = table;
    server.lookupRates.clear();
    TableRouting routing = server.routing.tables().get(table);
    Long number = routing == null ? null : routing.activeVersions().get(server.zone);
    if (number != null && hasZonelessClients) {
      number = Collections.min(routing.activeVersions().values());
    }
    if (number == null
        || !zones.contains(server.zone)
        || server.findServedVersion(table, number) == null) {
      return;
    }
    server.lookupRates.put(number, lookupsPerSecond);
    List<VersionRouting> activated =
        routing.versions().stream()
            .filter(version -> version.phase() == VersionPhase.ACTIVATED)
            .toList();
    if (activated.size() > 1 && activated.getLast().version() == number) {
      VersionRouting baseline = activated.get(activated.size() - 2);
      CanaryReport earlier = server.canaryReports.get(number);
      long keyCount =
          Math.min(
              pollingZones.contains(server.zone) ? 10 : 1000,
              (earlier == null ? 0 : earlier.keyCount()) + sampledKeyCount);
      if (keyCountByRound != null) {
        keyCount =
            keyCountByRound.applyAsLong(
                earlier == null ? 0 : earlier.lookupCount() / sampledLookupCount);
      }
      server.canaryReports.put(
          number,
          new CanaryReport(
              baseline.version(),
              (earlier == null ? 0 : earlier.lookupCount()) + sampledLookupCount,
              keyCount,
              countHits(baseline, keyCount),
              countHits(
                  unaffectedZones.contains(server.zone) ? baseline : activated.getLast(), keyCount),
              0));
    }
  }

  private long countHits(VersionRouting version, long keyCount) {
    return Math.round(keyCount * (badBuilds.contains(version.buildId()) ? hitRate / 90 : hitRate));
  }
}

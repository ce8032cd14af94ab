package io.flipstore.server.lookup.routing;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.wire.LookupHistogram;
import io.flipstore.protocol.wire.LookupReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Merges the reports of clients until they are forwarded. It holds only tables and zones of the
 * routing, so clients cannot make it, or the coordinators' metrics, grow. Thread-safe.
 */
public final class ClientReports {
  /** Stands for no zone, and for a zone without servers. It is not a valid zone name. */
  static final String OTHER_ZONE = "_other";

  private final Supplier<Routing> routingSource;
  private Map<String, Map<String, LookupHistogram>> tablesByZone = new HashMap<>();
  private Set<String> zones = Set.of();
  private long zonesRevision;

  public ClientReports(Supplier<Routing> routingSource) {
    this.routingSource = routingSource;
  }

  /** Adds the tables of {@code report} that {@code isReadable} accepts. */
  public synchronized void addReport(LookupReport report, Predicate<String> isReadable) {
    Routing routing = routingSource.get();
    if (routing.revision() != zonesRevision) {
      zonesRevision = routing.revision();
      zones = routing.servers().values().stream().map(ServerInfo::zone).collect(Collectors.toSet());
    }
    String zone = zones.contains(report.zone()) ? report.zone() : OTHER_ZONE;
    report
        .tables()
        .forEach((table, histogram) -> {
          if (routing.tables().containsKey(table) && isReadable.test(table)) {
            histogram.addTo(tablesByZone.computeIfAbsent(zone, _ -> new HashMap<>()), table);
          }
        });
  }

  /** Returns one report per zone, with the counts since the previous call. */
  public synchronized List<LookupReport> drainReports() {
    List<LookupReport> reports = new ArrayList<>();
    tablesByZone.forEach((zone, tables) -> reports.add(new LookupReport(zone, tables)));
    tablesByZone = new HashMap<>();
    return reports;
  }
}

package io.flipstore.server.lookup.routing;

import io.flipstore.adminapi.status.WorstLatency;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.LookupTimeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Merges the reports of clients until they are forwarded. It holds only tables and zones of the
 * routing, so clients cannot make it, or the coordinators' metrics, grow. Thread-safe.
 */
public final class ClientReports {
  private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Supplier<Routing> routingSource;
  private final Map<String, LookupTimeline> timelinesByZone = new HashMap<>();
  private final LongSupplier nanoClock;
  private Set<String> zones = Set.of();
  private long zonesRevision;

  public ClientReports(Supplier<Routing> routingSource) {
    this(routingSource, System::nanoTime);
  }

  ClientReports(Supplier<Routing> routingSource, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.routingSource = routingSource;
  }

  /** Adds the tables of {@code report} that {@code isReadable} accepts and that are plausible. */
  public synchronized void addReport(LookupReport report, Predicate<String> isReadable) {
    Routing routing = routingSource.get();
    if (routing.revision() != zonesRevision) {
      zonesRevision = routing.revision();
      zones = routing.servers().values().stream().map(ServerInfo::zone).collect(Collectors.toSet());
    }
    String zone = zones.contains(report.zone()) ? report.zone() : WorstLatency.OTHER_ZONE;
    long timeMillis = getNowMillis() - Math.min(report.ageMillis(), MAX_AGE_MILLIS);
    report
        .tables()
        .forEach((table, histogram) -> {
          if (routing.tables().containsKey(table)
              && isReadable.test(table)
              && histogram.isPlausibleReport()) {
            timelinesByZone
                .computeIfAbsent(zone, _ -> new LookupTimeline())
                .addCounts(timeMillis, table, histogram);
          }
        });
  }

  /** Returns the counts since the previous call, by zone and age. */
  public synchronized List<LookupReport> drainReports() {
    List<LookupReport> reports = new ArrayList<>();
    long nowMillis = getNowMillis();
    timelinesByZone.forEach(
        (zone, timeline) -> reports.addAll(timeline.drainReports(zone, nowMillis)));
    timelinesByZone.clear();
    return reports;
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
  }
}

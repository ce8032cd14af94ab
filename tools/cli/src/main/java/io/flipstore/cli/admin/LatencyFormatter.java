package io.flipstore.cli.admin;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.WorstLatency;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text forms of the latency that clients measured around a swap. */
final class LatencyFormatter {
  private LatencyFormatter() {}

  static String formatSummary(SwapLatency latency) {
    return "Client latency, worst 10-second window\n  before the swap: %s\n  during the swap: %s"
        .formatted(formatPeriod(latency.before()), formatPeriod(latency.during()));
  }

  static String formatCell(@Nullable WorstLatency worst) {
    return worst == null
        ? "-"
        : formatMicros(worst.p90Micros())
            + "/"
            + formatMicros(worst.p99Micros())
            + " ms"
            + formatErrors(worst);
  }

  private static String formatPeriod(@Nullable WorstLatency worst) {
    return worst == null
        ? "no lookups reported"
        : "p90 %s ms, p99 %s ms (%s)%s"
            .formatted(
                formatMicros(worst.p90Micros()),
                formatMicros(worst.p99Micros()),
                formatZone(worst.zone()),
                formatErrors(worst));
  }

  private static String formatZone(String zone) {
    return zone.equals(WorstLatency.OTHER_ZONE)
        ? "clients outside the servers' zones"
        : "zone " + zone;
  }

  private static String formatErrors(WorstLatency worst) {
    return worst.errorCount() == 0
        ? ""
        : ", " + Formats.formatCount(worst.errorCount()) + " failed";
  }

  private static String formatMicros(int micros) {
    return String.format(Locale.ROOT, "%.2f", micros / 1e3);
  }
}

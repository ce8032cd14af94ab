package io.flipstore.coordinator.latency;

import java.util.List;

/**
 * The lookups of one table from one zone, oldest first.
 *
 * @param lastHour one point per 10 seconds; the last may still be growing
 * @param lastDay one point per 4 minutes, made of the completed points of {@code lastHour}
 */
public record ZoneHistory(
    String table, String zone, List<LatencyPoint> lastHour, List<LatencyPoint> lastDay) {}

package io.flipstore.coordinator.latency;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** At most one point for each of the most recent intervals of a fixed length. Not thread-safe. */
final class PointRing {
  private static final int CAPACITY = 360;

  private final @Nullable LatencyPoint[] points = new LatencyPoint[CAPACITY];
  final long intervalMillis;

  PointRing(Duration retention) {
    intervalMillis = retention.toMillis() / CAPACITY;
  }

  /** Stores {@code point}. If its interval has a point already, {@code merger} combines the two. */
  void mergePoint(LatencyPoint point, BinaryOperator<LatencyPoint> merger) {
    int index = Math.floorMod(getInterval(point), CAPACITY);
    LatencyPoint existing = points[index];
    if (existing == null || getInterval(existing) < getInterval(point)) {
      points[index] = point;
    } else if (getInterval(existing) == getInterval(point)) {
      points[index] = merger.apply(existing, point);
    }
  }

  /** Returns the points within the retention, oldest first. */
  List<LatencyPoint> getPoints(long nowMillis) {
    return getPoints(nowMillis - (CAPACITY - 1) * intervalMillis, nowMillis);
  }

  /** Returns the points from the interval of {@code firstMillis} to that of {@code lastMillis}. */
  List<LatencyPoint> getPoints(long firstMillis, long lastMillis) {
    List<LatencyPoint> result = new ArrayList<>();
    long lastInterval = lastMillis / intervalMillis;
    for (long interval = firstMillis / intervalMillis; interval <= lastInterval; interval++) {
      LatencyPoint point = points[Math.floorMod(interval, CAPACITY)];
      if (point != null && getInterval(point) == interval) {
        result.add(point);
      }
    }
    return result;
  }

  long getIntervalStart(long timeMillis) {
    return timeMillis - timeMillis % intervalMillis;
  }

  private long getInterval(LatencyPoint point) {
    return point.startAtMillis() / intervalMillis;
  }
}

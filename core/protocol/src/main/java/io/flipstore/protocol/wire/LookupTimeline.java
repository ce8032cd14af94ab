package io.flipstore.protocol.wire;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Unsent counts by table, each with the time at which it was measured. Memory is bounded: when the
 * slots run out, their length doubles. Times are monotonic milliseconds. Not thread-safe.
 */
public final class LookupTimeline {
  /** After three doublings, the slots cover an hour at the 10 seconds of a plotted point. */
  private static final int MAX_SLOT_COUNT = 361;

  private static final long MIN_SLOT_MILLIS = 1_250;

  private static final class Slot {
    final Map<String, LookupHistogram> tables = new HashMap<>();
    long lastMillis = Long.MIN_VALUE;
  }

  private final Map<Long, Slot> slots = new TreeMap<>();
  private long slotMillis = MIN_SLOT_MILLIS;

  public void addCounts(long timeMillis, String table, LookupHistogram counts) {
    addToSlot(timeMillis, table, counts);
    while (slots.size() > MAX_SLOT_COUNT) {
      List<Slot> previous = new ArrayList<>(slots.values());
      slots.clear();
      slotMillis *= 2;
      for (Slot slot : previous) {
        slot.tables.forEach((name, histogram) -> addToSlot(slot.lastMillis, name, histogram));
      }
    }
  }

  /** Removes all counts, and returns one report per slot, oldest first. */
  public List<LookupReport> drainReports(String zone, long nowMillis) {
    List<LookupReport> reports = new ArrayList<>();
    for (Slot slot : slots.values()) {
      reports.add(new LookupReport(zone, slot.tables, Math.max(0, nowMillis - slot.lastMillis)));
    }
    slots.clear();
    slotMillis = MIN_SLOT_MILLIS;
    return reports;
  }

  private void addToSlot(long timeMillis, String table, LookupHistogram counts) {
    Slot slot = slots.computeIfAbsent(Math.floorDiv(timeMillis, slotMillis), unused -> new Slot());
    slot.lastMillis = Math.max(slot.lastMillis, timeMillis);
    counts.addTo(slot.tables, table);
  }
}

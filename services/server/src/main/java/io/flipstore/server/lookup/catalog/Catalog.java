package io.flipstore.server.lookup.catalog;

import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The versions that a server knows, by version number and qualified build id. Immutable. */
public final class Catalog {
  /** An open-addressed table that is never more than half full. */
  private final @Nullable CatalogEntry[] slots;

  private final Map<String, List<CatalogEntry>> servedVersions;

  /** Creates a catalog whose versions keep their traffic from {@code previous}. */
  public Catalog(List<ServedVersion> versions, @Nullable Catalog previous) {
    slots = new CatalogEntry[Integer.highestOneBit(versions.size() + 1) * 8];
    List<CatalogEntry> entries = new ArrayList<>();
    for (ServedVersion served : versions) {
      long buildId = served.buildId().getQualifiedId(served.table());
      CatalogEntry earlier =
          previous == null ? null : previous.findEntry(served.version(), buildId);
      entries.add(new CatalogEntry(served, buildId, earlier));
    }
    entries.forEach(entry -> slots[findSlot(entry.version, entry.buildId)] = entry);
    servedVersions =
        entries.stream()
            .filter(entry -> !entry.served.isRetired())
            .sorted(Comparator.comparingLong(entry -> entry.version))
            .collect(Collectors.groupingBy(entry -> entry.served.table()));
  }

  /** Returns the versions of {@code table} that are not retired, in ascending order. */
  public List<CatalogEntry> getServedVersions(String table) {
    return servedVersions.getOrDefault(table, List.of());
  }

  public Collection<List<CatalogEntry>> getServedVersionsByTable() {
    return servedVersions.values();
  }

  public @Nullable CatalogEntry findEntry(long version, long buildId) {
    return slots[findSlot(version, buildId)];
  }

  /** Returns the entry that the lookup frame at {@code frameIndex} names. */
  public @Nullable CatalogEntry findEntry(ByteBuf in, int frameIndex) {
    return findEntry(
        Frames.getLookupVersion(in, frameIndex), Frames.getLookupBuildId(in, frameIndex));
  }

  private int findSlot(long version, long buildId) {
    int mask = slots.length - 1;
    for (int slot = (int) (buildId + version) & mask; ; slot = (slot + 1) & mask) {
      CatalogEntry entry = slots[slot];
      if (entry == null || (entry.buildId == buildId && entry.version == version)) {
        return slot;
      }
    }
  }
}

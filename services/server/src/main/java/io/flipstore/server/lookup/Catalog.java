package io.flipstore.server.lookup;

import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The versions that a server knows, by version number and build id. Immutable. */
final class Catalog {
  /** An open-addressed table that is never more than half full. */
  private final @Nullable CatalogEntry[] slots;

  /** Creates a catalog whose versions keep their counters from {@code previous}. */
  Catalog(List<ServedVersion> versions, @Nullable Catalog previous) {
    slots = new CatalogEntry[Integer.highestOneBit(versions.size() + 1) * 4];
    for (ServedVersion served : versions) {
      long buildId = served.buildId().value();
      CatalogEntry earlier =
          previous == null ? null : previous.findEntry(served.version(), buildId);
      slots[findSlot(served.version(), buildId)] =
          new CatalogEntry(served, earlier == null ? new VersionCounters() : earlier.counters);
    }
  }

  @Nullable CatalogEntry findEntry(long version, long buildId) {
    return slots[findSlot(version, buildId)];
  }

  /** Returns the entry that the LOOKUP frame at {@code frameIndex} names. */
  @Nullable CatalogEntry findEntry(ByteBuf in, int frameIndex) {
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

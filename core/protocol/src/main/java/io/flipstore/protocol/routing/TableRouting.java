package io.flipstore.protocol.routing;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one table.
 *
 * @param activeVersions for each zone, the version that its clients ask for; no entry before the
 *     zone's first flip
 * @param versions every version whose files servers should hold, in ascending order
 */
public record TableRouting(
    String name,
    Map<String, Long> activeVersions,
    List<VersionRouting> versions,
    TaggedFields fields) {
  public TableRouting {
    activeVersions = SortedMaps.copyOf(activeVersions);
    versions = List.copyOf(versions);
  }

  public TableRouting(
      String name, Map<String, Long> activeVersions, List<VersionRouting> versions) {
    this(name, activeVersions, versions, TaggedFields.EMPTY);
  }

  public @Nullable VersionRouting findVersion(long version) {
    for (VersionRouting candidate : versions) {
      if (candidate.version() == version) {
        return candidate;
      }
    }
    return null;
  }
}

package io.flipstore.adminapi.heartbeat;

import io.flipstore.protocol.BuildId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat without what it shares with an earlier one that the leader answered.
 *
 * @param changes has only the builds that differ, and no routing digests if its routing revision is
 *     unchanged
 */
public record HeartbeatDelta(long baseSequence, Heartbeat changes) {
  private record BuildKey(String table, BuildId buildId) {}

  /** Returns null if {@code next} lacks a build of {@code base}, which a delta cannot express. */
  public static @Nullable HeartbeatDelta computeDelta(Heartbeat base, Heartbeat next) {
    Map<BuildKey, BuildReport> builds = indexBuilds(next);
    Map<BuildKey, BuildReport> baseBuilds = indexBuilds(base);
    if (!builds.keySet().containsAll(baseBuilds.keySet())) {
      return null;
    }
    baseBuilds.forEach(builds::remove);
    return new HeartbeatDelta(
        base.sequence(),
        next.withInventory(
            next.routingRevision() == base.routingRevision() ? null : next.routingDigests(),
            List.copyOf(builds.values())));
  }

  /** Returns the whole heartbeat, or null if the delta was not computed from {@code base}. */
  public @Nullable Heartbeat applyTo(Heartbeat base) {
    if (base.sequence() != baseSequence
        || base.identity().incarnation() != changes.identity().incarnation()) {
      return null;
    }
    return changes.withInventory(
        changes.routingRevision() == base.routingRevision()
            ? base.routingDigests()
            : changes.routingDigests(),
        changes.builds().isEmpty() ? base.builds() : mergeBuilds(base));
  }

  private List<BuildReport> mergeBuilds(Heartbeat base) {
    Map<BuildKey, BuildReport> builds = indexBuilds(base);
    builds.putAll(indexBuilds(changes));
    return List.copyOf(builds.values());
  }

  private static Map<BuildKey, BuildReport> indexBuilds(Heartbeat heartbeat) {
    Map<BuildKey, BuildReport> builds = LinkedHashMap.newLinkedHashMap(heartbeat.builds().size());
    heartbeat
        .builds()
        .forEach(build -> builds.put(new BuildKey(build.table(), build.buildId()), build));
    return builds;
  }
}

package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.rollout.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a build would go. Nothing has been changed yet.
 *
 * @param placement the build's existing placement, or a new one without copies
 * @param copies the owners for each group that gets a new copy
 * @param evictedVersions the retained versions whose disk space it needs
 * @param fullGroups the groups in which a copy does not fit
 * @param shortage why some zone can hold no copy at all, or null if every zone can
 */
public record CapacityPlan(
    Placement placement,
    Map<ReplicaGroup, List<Server>> copies,
    List<Version> evictedVersions,
    List<ReplicaGroup> fullGroups,
    @Nullable String shortage) {
  /** Returns what each server would have to download. Not for iteration in a defined order. */
  public Map<Server, Long> computeAddedBytes() {
    Map<Server, Long> addedBytes = new HashMap<>();
    for (List<Server> owners : copies.values()) {
      for (int partition = 0; partition < owners.size(); partition++) {
        addedBytes.merge(owners.get(partition), placement.getPartitionBytes(partition), Long::sum);
      }
    }
    return addedBytes;
  }
}

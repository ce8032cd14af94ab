package io.flipstore.reconciler.placement;

import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.rollout.DatasetVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the builds of one request would go. Nothing has been changed yet.
 *
 * @param evictedVersions the retained versions whose disk space they need
 * @param shortage why some zone can hold no copy of some build, or null if every zone can
 */
public record CapacityPlan(
    List<Build> builds, List<DatasetVersion> evictedVersions, @Nullable String shortage) {
  /**
   * The plan for one build.
   *
   * @param placement the build's existing placement, or a new one without copies
   * @param copies the owners for each group that gets a new copy
   * @param fullGroups the groups in which a copy does not fit
   */
  public record Build(
      Placement placement, Map<ReplicaGroup, List<Server>> copies, List<ReplicaGroup> fullGroups) {
    void addBytesTo(Map<Server, Long> addedBytes) {
      for (List<Server> owners : copies.values()) {
        for (int partition = 0; partition < owners.size(); partition++) {
          addedBytes.merge(
              owners.get(partition), placement.getPartitionBytes(partition), Long::sum);
        }
      }
    }
  }

  /** Returns the group of each copy that does not fit. */
  public List<ReplicaGroup> getFullGroups() {
    return builds.stream().flatMap(build -> build.fullGroups().stream()).toList();
  }

  /** Returns what each server would have to download. Not for iteration in a defined order. */
  public Map<Server, Long> computeAddedBytes() {
    Map<Server, Long> addedBytes = new HashMap<>();
    builds.forEach(build -> build.addBytesTo(addedBytes));
    return addedBytes;
  }
}

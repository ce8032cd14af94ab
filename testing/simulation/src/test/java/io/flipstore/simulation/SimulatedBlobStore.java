package io.flipstore.simulation;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.Publication;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The bucket: builds and publish records. */
final class SimulatedBlobStore {
  final Map<BuildId, BuildDescription> builds = new HashMap<>();
  final Set<BuildId> deletedBuilds = new HashSet<>();

  /** The builds whose first partition file is corrupt in the bucket. */
  final Set<BuildId> corruptBuilds = new HashSet<>();

  final Map<String, NavigableMap<Long, BuildId>> publishRecords = new TreeMap<>();
  boolean isDown;

  /** Stores a build whose partitions differ in size by up to 1%. */
  BuildDescription createBuild(SplittableRandom random, int partitionCount, long partitionBytes) {
    List<Long> sizes =
        random
            .longs(partitionCount, partitionBytes, partitionBytes + partitionBytes / 100 + 1)
            .boxed()
            .toList();
    return addBuild(
        new BuildDescription(
            new BuildId(random.nextLong()),
            random.nextLong(),
            1,
            1_000,
            0,
            "key",
            List.of("value"),
            sizes));
  }

  BuildDescription addBuild(BuildDescription build) {
    builds.put(build.buildId(), build);
    return build;
  }

  boolean canSupply(BuildId buildId, int partition) {
    return !isDown
        && !deletedBuilds.contains(buildId)
        && !(partition == 0 && corruptBuilds.contains(buildId));
  }

  void writePublishRecord(Publication publication) {
    BuildId buildId = publication.build().buildId();
    BuildId existing =
        publishRecords
            .computeIfAbsent(publication.table(), _ -> new TreeMap<>())
            .putIfAbsent(publication.version(), buildId);
    if (existing != null && !existing.equals(buildId)) {
      throw Invariant.P1_ONE_PUBLISHED_BUILD.createViolation(
          publication + " conflicts with the publish record of build " + existing);
    }
  }
}

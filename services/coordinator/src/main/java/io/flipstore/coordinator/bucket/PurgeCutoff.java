package io.flipstore.coordinator.bucket;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of the creation time up to which a purge deletes unpublished builds. They differ only
 * if a restore has found no creation time of a build in use.
 */
record PurgeCutoff(Instant earliestTime, Instant latestTime) {
  /**
   * Returns the bounds for the newest of {@code buildIds}. {@code creationTimes} are the bucket's.
   */
  static PurgeCutoff computeCutoff(
      @Nullable TableRecord table, Set<BuildId> buildIds, Map<BuildId, Instant> creationTimes) {
    List<Instant> knownTimes = new ArrayList<>();
    List<Instant> requestTimes = new ArrayList<>();
    for (BuildId buildId : buildIds) {
      Instant storedTime = creationTimes.get(buildId);
      if (storedTime != null) {
        knownTimes.add(storedTime);
      } else if (table != null) {
        // The bucket has lost the build.
        findFirstRequest(table, buildId)
            .ifPresent(request -> {
              long builtAtMillis = request.build().builtAtMillis();
              if (builtAtMillis != 0) {
                knownTimes.add(Instant.ofEpochMilli(builtAtMillis));
              } else {
                requestTimes.add(Instant.ofEpochMilli(request.requestedAtMillis()));
              }
            });
      }
    }
    if (knownTimes.isEmpty()) {
      knownTimes.add(requestTimes.isEmpty() ? Instant.MAX : Instant.MIN);
    }
    requestTimes.addAll(knownTimes);
    return new PurgeCutoff(Collections.max(knownTimes), Collections.max(requestTimes));
  }

  boolean isOrderUnknown(Instant creationTime) {
    return creationTime.isAfter(earliestTime) && !creationTime.isAfter(latestTime);
  }

  /** A build was created before it was first published or staged. */
  private record BuildRequest(BuildSummary build, long requestedAtMillis) {}

  /** Prefers a request that has the build's creation time. */
  private static Optional<BuildRequest> findFirstRequest(TableRecord table, BuildId buildId) {
    return Stream.concat(
            table.versions().stream()
                .map(VersionRecord::publication)
                .map(version -> new BuildRequest(version.build(), version.requestedAtMillis())),
            Stream.ofNullable(table.stagedBuild())
                .map(staged -> new BuildRequest(staged.build(), staged.requestedAtMillis())))
        .filter(request -> request.build().buildId().equals(buildId))
        .min(
            Comparator.comparing((BuildRequest request) -> request.build().builtAtMillis() == 0)
                .thenComparingLong(BuildRequest::requestedAtMillis));
  }
}

package io.flipstore.coordinator.bucket;

import io.flipstore.protocol.BuildId;
import java.util.HashMap;
import java.util.Map;

/** Tells a publish whether cleanup has touched a build since the build was checked. Thread-safe. */
final class DeletionClaims {
  private static final long UNRELEASED = Long.MAX_VALUE;

  private final Map<BuildId, Long> releaseSequences = new HashMap<>();
  private long sequence;

  synchronized long getSequence() {
    return sequence;
  }

  synchronized void addClaim(BuildId buildId) {
    releaseSequences.put(buildId, UNRELEASED);
  }

  synchronized void releaseClaim(BuildId buildId) {
    releaseSequences.replace(buildId, ++sequence);
  }

  /** Returns whether the build was claimed at any time after {@link #getSequence} returned. */
  synchronized boolean wasClaimedSince(BuildId buildId, long startSequence) {
    return releaseSequences.getOrDefault(buildId, 0L) > startSequence;
  }
}

package io.flipstore.objectstore;

import io.flipstore.protocol.BuildId;
import java.time.Duration;
import java.time.Instant;

/**
 * The objects of one complete or incomplete build, as a listing shows them.
 *
 * @param lastModified the time of the latest write to any of them, by the blob store's clock
 */
public record StoredBuild(
    BuildId buildId, boolean hasManifest, boolean hasMarker, long sizeBytes, Instant lastModified) {

  /** Returns whether a builder may still be writing, in which case cleanup must skip the build. */
  public boolean isInProgress(Instant now) {
    return isInProgress(now, BuildMarker.EXPIRY);
  }

  /** As {@link #isInProgress(Instant)}, for a builder that counts as dead after {@code expiry}. */
  public boolean isInProgress(Instant now, Duration expiry) {
    return (hasMarker || !hasManifest) && now.isBefore(lastModified.plus(expiry));
  }
}

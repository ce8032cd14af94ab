package io.flipstore.coordinator.ensemble;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The small document that every commit writes.
 *
 * @param revision no routing with a higher revision has left a leader
 * @param gapStartRevision see {@link StateStore#findGapStartRevision()}
 */
public record StateHeader(
    int formatVersion, String clusterId, long revision, @Nullable Long gapStartRevision) {
  /** The format version at feature level 0. Each level adds 1, so an older release cannot lead. */
  private static final int BASE_FORMAT_VERSION = 2;

  private static final int MAX_FORMAT_VERSION = BASE_FORMAT_VERSION + FeatureLevels.MAX_LEVEL;

  public static byte[] encode(
      int featureLevel, String clusterId, long revision, @Nullable Long gapStartRevision) {
    return Json.toBytes(
        new StateHeader(BASE_FORMAT_VERSION + featureLevel, clusterId, revision, gapStartRevision));
  }

  public int getFeatureLevel() {
    return Math.max(0, formatVersion - BASE_FORMAT_VERSION);
  }

  /** Throws {@link ConfigurationException} for another format version or another cluster. */
  public static StateHeader decode(byte[] json, String expectedClusterId) throws IOException {
    StateHeader header = Json.parse(json, StateHeader.class);
    if (header.formatVersion < 1 || header.formatVersion > MAX_FORMAT_VERSION) {
      throw new ConfigurationException(
          "The coordinator state is too %s for this release: expected format version 1 to %d, actual %d"
              .formatted(
                  header.formatVersion > MAX_FORMAT_VERSION ? "new" : "old",
                  MAX_FORMAT_VERSION,
                  header.formatVersion));
    }
    if (!expectedClusterId.equals(header.clusterId)) {
      throw new ConfigurationException(
          "The coordinator state belongs to cluster '%s', but cluster_id is '%s'"
              .formatted(header.clusterId, expectedClusterId));
    }
    return header;
  }
}

package io.flipstore.coordinator.ensemble;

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
  public static final int FORMAT_VERSION = 2;

  public StateHeader(int formatVersion, String clusterId, long revision) {
    this(formatVersion, clusterId, revision, null);
  }

  public static byte[] encode(String clusterId, long revision) {
    return Json.toBytes(new StateHeader(FORMAT_VERSION, clusterId, revision));
  }

  /** Throws {@link ConfigurationException} for another format version or another cluster. */
  public static StateHeader decode(byte[] json, String expectedClusterId) throws IOException {
    StateHeader header = Json.parse(json, StateHeader.class);
    if (header.formatVersion < 1 || header.formatVersion > FORMAT_VERSION) {
      throw new ConfigurationException(
          "The coordinator state is too %s for this release: expected format version %d, actual %d"
              .formatted(
                  header.formatVersion > FORMAT_VERSION ? "new" : "old",
                  FORMAT_VERSION,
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

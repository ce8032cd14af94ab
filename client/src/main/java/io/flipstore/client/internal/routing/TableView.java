package io.flipstore.client.internal.routing;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routing of one table with its version rule and a cached hasher. Confined to one event loop.
 */
public final class TableView {
  private static final long MAX_FOREIGN_DISTANCE = 500;

  public final TableRouting routing;
  public final VersionRule versionRule;
  private final long activeVersion;
  private @Nullable KeyHasher hasher;
  private long hashSeed;
  private @Nullable BuildId buildId;
  private long qualifiedBuildId;
  private String buildIdText = "";

  TableView(TableRouting routing, VersionRule versionRule, @Nullable String zone) {
    this.routing = routing;
    this.versionRule = versionRule;
    activeVersion = VersionRule.getActiveVersion(routing, zone);
  }

  /**
   * Returns the version to request. A token that names a downloading version is valid only once the
   * leases on the activated version have expired, so that one is requested, for the error that
   * names its successor. Its answers are never delivered.
   */
  public @Nullable VersionRouting selectVersion(long minVersion) {
    VersionRouting version = selectDeliverableVersion(minVersion);
    return version == null && isDownloading(minVersion)
        ? selectDeliverableVersion(FlipstoreClient.ANY_VERSION)
        : version;
  }

  public @Nullable VersionRouting selectDeliverableVersion(long minVersion) {
    return versionRule.selectVersionFrom(routing, Math.max(activeVersion, minVersion));
  }

  public long hashKey(VersionRouting version, byte[] key) {
    if (hasher == null || hashSeed != version.hashSeed()) {
      hashSeed = version.hashSeed();
      hasher = new KeyHasher(hashSeed);
    }
    return hasher.hashKey(key);
  }

  public long getQualifiedBuildId(VersionRouting version) {
    cacheBuildId(version);
    return qualifiedBuildId;
  }

  public String getBuildIdText(VersionRouting version) {
    cacheBuildId(version);
    return buildIdText;
  }

  /** Returns the highest published version, activated or not, or 0. */
  public long getHighestVersion() {
    return routing.versions().stream()
        .filter(VersionRouting::isPublished)
        .mapToLong(VersionRouting::version)
        .max()
        .orElse(0);
  }

  /**
   * Returns whether no answer of this cluster can have given {@code token}, if the routing is
   * current. The next number is exempt, because a rollback issues and activates it in one step. So
   * are far higher ones, because a restore skips 1,000 numbers.
   */
  public boolean isForeignToken(long token) {
    long distance = token - getHighestVersion();
    return distance > 1 && distance <= MAX_FOREIGN_DISTANCE;
  }

  private void cacheBuildId(VersionRouting version) {
    if (!version.buildId().equals(buildId)) {
      buildId = version.buildId();
      qualifiedBuildId = buildId.getQualifiedId(routing.name());
      buildIdText = buildId.toString();
    }
  }

  /**
   * Returns the replicas of a partition; none if the version is retired or has left the routing.
   */
  public List<Replica> getReplicas(long versionNumber, int partition) {
    VersionRouting version = routing.findVersion(versionNumber);
    return version == null || version.partitions().isEmpty()
        ? List.of()
        : version.partitions().get(partition);
  }

  private boolean isDownloading(long versionNumber) {
    VersionRouting version = routing.findVersion(versionNumber);
    return version != null && version.phase() == VersionPhase.DOWNLOADING;
  }
}

package io.flipstore.client.embedding;

import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version of one dataset a client requests and which replies it delivers, so that
 * delivered versions never decrease. The floor is the highest delivered version. Thread-safe, with
 * no I/O and no clock.
 */
public final class VersionRule {
  private final AtomicLong floor = new AtomicLong();

  private volatile long uncertainVersion;

  public long getFloor() {
    return floor.get();
  }

  /**
   * Returns a version that is not known to be activated, but that an earlier process may have
   * delivered, or 0. A lookup that is answered from a lower version must fail.
   */
  public long getUncertainVersion() {
    return uncertainVersion;
  }

  /**
   * Accounts for the versions of {@code table} that an earlier process may have delivered.
   *
   * @param isConfirmed true if the coordinators have confirmed the routing since this process
   *     started; false if it is only the newest routing of a {@code ServerQuorum}
   */
  public synchronized void recoverFloor(TableRouting table, boolean isConfirmed) {
    long announcedVersion = uncertainVersion;
    for (VersionRouting version : table.versions()) {
      if (version.phase() == VersionPhase.ACTIVATED) {
        tryDeliver(version.version());
      } else if (version.phase() == VersionPhase.DOWNLOADING && version.isAnnounced()) {
        announcedVersion = Math.max(announcedVersion, version.version());
      }
    }
    uncertainVersion = isConfirmed ? 0 : announcedVersion;
  }

  /**
   * Also counts the unannounced versions of {@code table} as uncertain. The leader needs no
   * announcement once the leases on their predecessor have ended, and a lease override can make
   * servers answer from that predecessor again.
   */
  public synchronized void markDownloadsUncertain(TableRouting table) {
    uncertainVersion =
        table.versions().stream()
            .filter(version -> version.phase() == VersionPhase.DOWNLOADING)
            .mapToLong(VersionRouting::version)
            .reduce(uncertainVersion, Math::max);
  }

  /**
   * Returns the lowest version that is at least the zone's active version, the floor and {@code
   * minVersion}, or null if {@code table} has none. A downloading version qualifies only if it has
   * already been delivered, so {@code minVersion} cannot expose one.
   *
   * <p>A client with no zone, or with a zone that has no active version, uses the lowest active
   * version of all zones. It therefore moves with the last flip, which every server has before the
   * swap is reported as live, and not with the later retirement of the previous version.
   *
   * @param zone the client's zone, or null if it has none
   * @param minVersion the request's version token, or 0; it does not change the floor
   */
  public @Nullable VersionRouting selectVersion(
      TableRouting table, @Nullable String zone, long minVersion) {
    return selectVersionFrom(table, Math.max(getActiveVersion(table, zone), minVersion));
  }

  /**
   * Like {@link #selectVersion}, for a {@code minVersion} of at least {@link #getActiveVersion}.
   */
  public @Nullable VersionRouting selectVersionFrom(TableRouting table, long minVersion) {
    long delivered = floor.get();
    long lowerBound = Math.max(delivered, minVersion);
    for (VersionRouting candidate : table.versions()) {
      if (candidate.version() >= lowerBound && isRequestable(candidate, delivered)) {
        return candidate;
      }
    }
    return null;
  }

  /**
   * Returns the version to request once no replica answers {@code refusedVersion}: the next
   * activated version, else the downloaded successor, else null.
   *
   * @param successorVersion the highest successor that a server's error named, or 0
   */
  public @Nullable VersionRouting selectSuccessor(
      TableRouting table, long refusedVersion, long successorVersion) {
    long lowerBound = Math.max(refusedVersion + 1, floor.get());
    VersionRouting downloaded = null;
    for (VersionRouting candidate : table.versions()) {
      if (candidate.version() >= lowerBound && isRequestable(candidate, successorVersion)) {
        if (candidate.phase() == VersionPhase.ACTIVATED) {
          return candidate;
        }
        downloaded = candidate;
      }
    }
    return downloaded;
  }

  /**
   * Raises the floor to {@code version} and returns true, or returns false for a late reply from
   * below the floor, which must be retried instead of delivered.
   */
  public boolean tryDeliver(long version) {
    long current = floor.get();
    return version == current || floor.accumulateAndGet(version, Math::max) == version;
  }

  /**
   * Hands the floor to {@code datasetRule}. This rule then delivers nothing, so late replies are
   * retried.
   */
  public void mergeInto(VersionRule datasetRule) {
    datasetRule.tryDeliver(floor.getAndSet(Long.MAX_VALUE));
  }

  /** Returns the active version of {@code zone}, else the lowest of all zones, else 0. */
  public static long getActiveVersion(TableRouting table, @Nullable String zone) {
    Long active = zone == null ? null : table.activeVersions().get(zone);
    if (active != null) {
      return active;
    }
    return table.activeVersions().isEmpty() ? 0 : Collections.min(table.activeVersions().values());
  }

  private static boolean isRequestable(VersionRouting candidate, long allowedSuccessorVersion) {
    return candidate.phase() == VersionPhase.ACTIVATED
        || (candidate.phase() == VersionPhase.DOWNLOADING
            && candidate.version() == allowedSuccessorVersion);
  }
}

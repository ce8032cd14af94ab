package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.adminapi.heartbeat.CanaryShare;
import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.VersionPhase;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leases of one server. Immutable. It reads no clock: every time is a parameter, in nanoseconds
 * of one monotonic clock that counts suspension.
 */
public final class LeaseTable {
  /** The state of a process that has just started. */
  public static final LeaseTable EMPTY = new LeaseTable(Map.of(), LeaseTable.NO_LEASE);

  /** The expiry time of a version without a lease. It is before every clock reading. */
  public static final long NO_LEASE = Long.MIN_VALUE / 2;

  // NTP slews each of the two clocks by at most 500 ppm, so a lease is shortened by 1 part in 1000.
  private static final long CLOCK_DRIFT_DIVISOR = 1000;

  private record Term(
      long expiryNanos,
      @Nullable Long deadlineNanos,
      boolean isIncomplete,
      long slackMillis,
      @Nullable CanaryShare canaryShare) {}

  private static final Term NO_TERM = new Term(NO_LEASE, null, false, 0, CanaryShare.NONE);

  private final Map<String, NavigableMap<Long, Term>> termsByTable;
  private final long overrideExpiryNanos;

  private LeaseTable(Map<String, NavigableMap<Long, Term>> termsByTable, long overrideExpiryNanos) {
    this.termsByTable = termsByTable;
    this.overrideExpiryNanos = overrideExpiryNanos;
  }

  /**
   * Creates the table for one heartbeat response. It replaces all earlier leases and any override.
   *
   * @param sentNanos a time no later than when the heartbeat was sent
   */
  public static LeaseTable fromLeases(List<Lease> leases, long sentNanos) {
    Map<String, NavigableMap<Long, Term>> termsByTable = new HashMap<>();
    for (Lease lease : leases) {
      long durationNanos = MILLISECONDS.toNanos(lease.durationMillis());
      Long deadlineMillis = lease.deadlineRemainingMillis();
      Term term =
          new Term(
              sentNanos + durationNanos - durationNanos / CLOCK_DRIFT_DIVISOR,
              deadlineMillis == null ? null : sentNanos + MILLISECONDS.toNanos(deadlineMillis),
              lease.isIncomplete(),
              Objects.requireNonNullElse(lease.slackMillis(), 0L),
              lease.canaryShare());
      termsByTable.computeIfAbsent(lease.table(), _ -> new TreeMap<>()).put(lease.version(), term);
    }
    return new LeaseTable(termsByTable, NO_LEASE);
  }

  /**
   * Returns a table in which every version is valid until at least {@code expiryNanos}. This is the
   * operator's override, and it waives the swap deadline. It replaces an earlier override.
   */
  public LeaseTable withOverride(long expiryNanos) {
    return new LeaseTable(termsByTable, expiryNanos);
  }

  /**
   * Returns these leases with the override of {@code previous}, if they omit a version that clients
   * read. A new leader omits one while it cannot prove when that version's leases must end.
   */
  LeaseTable keepOverride(LeaseTable previous, Routing routing) {
    boolean isComplete =
        routing.tables().values().stream()
            .allMatch(table ->
                table.versions().stream()
                    .filter(version -> version.phase() == VersionPhase.ACTIVATED)
                    .allMatch(version -> getTerms(table.name()).containsKey(version.version())));
    return isComplete ? this : withOverride(previous.overrideExpiryNanos);
  }

  /** Returns the time from which the server must not answer from the version. */
  public long getExpiryNanos(String table, long version) {
    return Math.max(getTerm(table, version).expiryNanos(), overrideExpiryNanos);
  }

  /** Returns the time from which the server answers from no version. */
  public long getLastExpiryNanos() {
    return termsByTable.values().stream()
        .flatMap(terms -> terms.values().stream())
        .mapToLong(Term::expiryNanos)
        .reduce(overrideExpiryNanos, Math::max);
  }

  public boolean isValid(String table, long version, long nowNanos) {
    return nowNanos < getExpiryNanos(table, version);
  }

  /**
   * Returns the version to name in the expiry error of {@code version}, or 0 if there is none. It
   * is the lowest higher version that is fully downloaded and has a longer lease: only the deadline
   * of a newer publish makes one lease shorter than another, so clients move to it no earlier than
   * that deadline requires.
   */
  public long getSuccessorVersion(String table, long version) {
    if (!getTerms(table).containsKey(version)) {
      return 0;
    }
    long expiryNanos = getExpiryNanos(table, version);
    for (Map.Entry<Long, Term> newer : getTerms(table).tailMap(version, false).entrySet()) {
      if (newer.getValue().expiryNanos() > expiryNanos && !newer.getValue().isIncomplete()) {
        return newer.getKey();
      }
    }
    return 0;
  }

  /** Returns the time until the version's expiry, or 0 if that has passed. */
  public long getLeaseRemainingMillis(String table, long version, long nowNanos) {
    return getRemainingMillis(getExpiryNanos(table, version), nowNanos);
  }

  /** Returns the time left to download the version, at least 0, or null if no swap is pending. */
  public @Nullable Long getDeadlineRemainingMillis(String table, long version, long nowNanos) {
    Long deadlineNanos = getTerm(table, version).deadlineNanos();
    return deadlineNanos == null ? null : getRemainingMillis(deadlineNanos, nowNanos);
  }

  /** Returns {@link Lease#slackMillis()}, or 0 if no swap is pending. */
  public long getSlackMillis(String table, long version) {
    return getTerm(table, version).slackMillis();
  }

  /** Returns {@link Lease#canaryShare()}, or an empty share if no leader has granted a lease. */
  public @Nullable CanaryShare getCanaryShare(String table, long version) {
    return getTerm(table, version).canaryShare();
  }

  long getOverrideExpiryNanos() {
    return overrideExpiryNanos;
  }

  /** Returns the time until the override ends, or 0 if none is in effect. */
  public long getOverrideRemainingMillis(long nowNanos) {
    return getRemainingMillis(overrideExpiryNanos, nowNanos);
  }

  private static long getRemainingMillis(long endNanos, long nowNanos) {
    return endNanos <= nowNanos ? 0 : NANOSECONDS.toMillis(endNanos - nowNanos);
  }

  private Term getTerm(String table, long version) {
    return getTerms(table).getOrDefault(version, NO_TERM);
  }

  private NavigableMap<Long, Term> getTerms(String table) {
    return termsByTable.getOrDefault(table, Collections.emptyNavigableMap());
  }
}

package io.flipstore.reconciler.rollout;

import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionKind;
import io.flipstore.control.status.VersionStage;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One version of a table. */
public final class Version {
  public final Table table;
  public final Publication publication;
  public final long number;
  public final BuildId buildId;
  public final Expiry expiry = new Expiry();

  /** The deadline that applies while the table has no older version whose expiry sets one. */
  long initialDeadlineMillis = Timing.DISTANT_FUTURE;

  /** When the version was first seen active in a zone with enough traffic to judge it. */
  @Nullable Long soakStartMillis;

  /** The latest result of {@link CanaryCheck#isAwaitingResults}. */
  boolean isAwaitingCanaryResults;

  private final Set<Flag> flags = EnumSet.noneOf(Flag.class);
  private final Map<String, Long> activatedAtMillis;
  private VersionStage stage;
  private SwapOutcome outcome;
  private @Nullable String reason;
  private @Nullable Long publishedAtMillis;
  private @Nullable Long finishedAtMillis;

  Version(Table table, VersionRecord record) {
    this.table = table;
    publication = record.publication();
    number = publication.version();
    buildId = publication.build().buildId();
    flags.addAll(record.flags());
    activatedAtMillis = new TreeMap<>(record.activatedAtMillis());
    stage = record.stage();
    outcome = record.outcome();
    reason = record.reason();
    publishedAtMillis = record.publishedAtMillis();
    finishedAtMillis = record.finishedAtMillis();
  }

  public VersionStage getStage() {
    return stage;
  }

  /** Returns whether servers download the version and hold leases on it. */
  public boolean isServed() {
    return stage == VersionStage.STAGING || stage == VersionStage.ACTIVE;
  }

  public boolean isPending() {
    return outcome == SwapOutcome.PENDING;
  }

  boolean isRollback() {
    return publication.kind() == VersionKind.ROLLBACK
        || publication.kind() == VersionKind.AUTOMATIC_ROLLBACK;
  }

  public boolean wasPublished() {
    return publishedAtMillis != null;
  }

  boolean wasActivated() {
    return !activatedAtMillis.isEmpty();
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  void addFlag(Flag flag) {
    if (flags.add(flag)) {
      table.markChanged();
    }
  }

  public void setStage(VersionStage newStage) {
    stage = newStage;
    table.markChanged();
  }

  void markPublished(long epochMillis) {
    publishedAtMillis = epochMillis;
    setStage(VersionStage.STAGING);
  }

  void markActivated(String zone, long epochMillis) {
    activatedAtMillis.put(zone, epochMillis);
    setStage(VersionStage.ACTIVE);
  }

  /** Sets the outcome, unless it has been decided already. */
  void finishSwap(SwapOutcome newOutcome, @Nullable String newReason, long epochMillis) {
    if (isPending()) {
      outcome = newOutcome;
      reason = newReason;
      finishedAtMillis = epochMillis;
      table.markChanged();
    }
  }

  /** Removes the version from the routing, and sets its outcome if that is still pending. */
  void abortSwap(SwapOutcome newOutcome, String newReason, long epochMillis) {
    if (!wasPublished()) {
      addFlag(Flag.RECORDED);
    }
    finishSwap(newOutcome, newReason, epochMillis);
    setStage(VersionStage.REMOVED);
  }

  public VersionRecord toRecord() {
    return new VersionRecord(
        publication,
        stage,
        outcome,
        reason,
        List.copyOf(flags),
        publishedAtMillis,
        Collections.unmodifiableMap(new TreeMap<>(activatedAtMillis)),
        finishedAtMillis);
  }

  @Override
  public String toString() {
    return "version " + number + " of table " + table.name;
  }
}

package io.flipstore.simulation;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.reconciler.Reconciler;
import java.util.function.Consumer;

/** One command whose request the network delays, repeats or loses, as its client retries it. */
final class SimulatedCommand {
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;
  private static final long RETRY_TIMEOUT_MILLIS = 15_000;

  private final SimulatedCluster cluster;
  private final String table;
  private final Consumer<Reconciler> change;
  private final String requestId;
  private final long startMillis;
  private int attemptNumber;
  private boolean hasReturned;

  /** The number of restores before this command was committed. A restore may lose its snapshot. */
  private long committedRestoreCount = -1;

  SimulatedCommand(SimulatedCluster cluster, String table, Consumer<Reconciler> change) {
    this.cluster = cluster;
    this.table = table;
    this.change = change;
    requestId = cluster.createIdempotencyKey();
    startMillis = cluster.getNowMillis();
  }

  boolean hasReturned() {
    return hasReturned;
  }

  void sendAttempt() {
    int attempt = ++attemptNumber;
    if (hasReturned) {
      return;
    }
    if (cluster.getNowMillis() - startMillis >= RETRY_TIMEOUT_MILLIS) {
      cluster.scheduler.scheduleOnce(
          CoordinatorApi.TICKET_LIFETIME.toMillis(), () -> hasReturned = true);
      return;
    }
    String ticket = cluster.leader.tickets.issueTicket(requestId);
    for (int count = cluster.random.nextInt(3); count > 0; count--) {
      cluster.scheduler.scheduleOnce(
          cluster.random.nextLong(cluster.random.nextBoolean() ? 100 : 30_000),
          () -> deliverCopy(attempt, ticket));
    }
    cluster.scheduler.scheduleOnce(REQUEST_TIMEOUT_MILLIS, this::sendAttempt);
  }

  private void deliverCopy(int attempt, String ticket) {
    SimulatedLeader leader = cluster.leader;
    if (!leader.isRunning() || !redeemTicket(leader, ticket)) {
      return;
    }
    if (!leader.reconciler.isApplied(table, requestId)) {
      if (hasReturned || committedRestoreCount == cluster.restoreCount) {
        throw Invariant.NO_LATE_EFFECT.createViolation(
            "request " + requestId + " was applied late or twice");
      }
      RandomOperator.runIgnoringRefusal(() -> {
        change.accept(leader.reconciler);
        leader.reconciler.markApplied(table, requestId);
      });
    }
    boolean isResponseLost = cluster.random.nextInt(3) == 0;
    boolean isApplied = leader.reconciler.isApplied(table, requestId);
    cluster.scheduler.scheduleOnce(
        cluster.roundMillis + 1,
        () -> {
          if (leader.equals(cluster.leader) && leader.isRunning()) {
            committedRestoreCount = isApplied ? cluster.restoreCount : -1;
            hasReturned |= attempt == attemptNumber && !isResponseLost;
          }
        });
  }

  private boolean redeemTicket(SimulatedLeader leader, String ticket) {
    try {
      leader.tickets.redeemTicket(requestId, ticket);
      return true;
    } catch (AdminException e) {
      return false;
    }
  }
}

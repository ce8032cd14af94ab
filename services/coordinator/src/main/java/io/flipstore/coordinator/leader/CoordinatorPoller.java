package io.flipstore.coordinator.leader;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the reconciler, during one term, which feature levels the coordinators support. */
public final class CoordinatorPoller {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorPoller.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final LeaderLoop loop;
  private final Supplier<List<CoordinatorStatus>> coordinators;
  private List<CoordinatorStatus> recordedStatuses = List.of();

  public CoordinatorPoller(LeaderLoop loop, Supplier<List<CoordinatorStatus>> coordinators) {
    this.loop = loop;
    this.coordinators = coordinators;
  }

  public void runUntilTermEnds() {
    while (!loop.isEnded()) {
      recordChanges(coordinators.get());
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }

  /** Each call of the loop costs a commit. */
  private void recordChanges(List<CoordinatorStatus> statuses) {
    try {
      if (!statuses.equals(recordedStatuses)) {
        loop.runCommand(reconciler -> reconciler.recordCoordinators(statuses));
        recordedStatuses = statuses;
      }
    } catch (AdminException e) {
      LOG.debug("The coordinators' feature levels are not recorded yet: {}", e.getMessage());
    }
  }
}

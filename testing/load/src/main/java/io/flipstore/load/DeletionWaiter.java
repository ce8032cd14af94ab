package io.flipstore.load;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.load.history.HistoryEvent.Deletion;
import java.time.Duration;

/** Waits for the servers to delete the files that a finished swap has made surplus. */
final class DeletionWaiter {
  /** Longer than a server waits for a transfer turn. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private DeletionWaiter() {}

  /** Returns once no serving server has surplus files, or their size has stopped falling. */
  static Deletion awaitDeletion(CoordinatorClient coordinator) throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    long lowestBytes = Long.MAX_VALUE;
    long deadlineNanos = 0;
    for (long surplusBytes; (surplusBytes = readSurplusBytes(coordinator)) > 0; ) {
      if (surplusBytes < lowestBytes) {
        lowestBytes = surplusBytes;
        deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        break;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return new Deletion(startMillis, System.currentTimeMillis());
  }

  private static long readSurplusBytes(CoordinatorClient coordinator) {
    return coordinator.getStatus().servers().stream()
        .filter(server -> server.health() == ServerHealth.SERVING)
        .mapToLong(DeletionWaiter::getSurplusBytes)
        .filter(surplusBytes -> surplusBytes > TransferTurnRules.SMALL_WORK_BYTES)
        .sum();
  }

  private static long getSurplusBytes(ServerStatus server) {
    ServerResources resources = server.resources();
    return resources == null ? 0 : resources.diskUsedBytes() - server.assignedBytes();
  }
}

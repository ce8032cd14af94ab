package io.flipstore.promise.scenarios;

import static io.flipstore.promise.history.Content.FIRST;
import static io.flipstore.promise.history.Content.OTHER;
import static io.flipstore.promise.history.Content.SECOND;
import static io.flipstore.promise.history.Content.TABLE;

import io.flipstore.promise.cluster.Cluster;
import io.flipstore.promise.cluster.Command;
import io.flipstore.promise.cluster.Operator;
import io.flipstore.promise.history.Content;
import io.flipstore.promise.load.Load;

/** What a rollback serves, whom it reaches, and what commands report after it. */
record RollbackScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(
      groupsPerZone = {1, 2},
      isEssential = true)
  void rollBackWithDeadZone() {
    operator.completeSwap(SECOND);
    cluster.killNodes("server-c");
    operator.rollBackTo(FIRST);
    load.expectServed(FIRST);
  }

  @Scenario(groupsPerZone = 2)
  void rollBackWithoutBucket() {
    operator.completeSwap(SECOND);
    cluster.killNodes("blob-service");
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
  }

  @Scenario
  void rollBackRepeatedData() {
    operator.completeSwap(SECOND);
    operator.completeSwap(SECOND);
    operator.rollBackTo(FIRST, "--wait");
    load.expectServed(FIRST);
  }

  @Scenario
  void rollBackAfterDrop() {
    load.allowErrors();
    operator.runCommand("drop", TABLE, "--yes");
    load.expectErrors(TABLE, "unknown.?table");
    operator.completeSwap(SECOND);
    load.expectRecovery(SECOND);
    operator.startCommand("rollback", TABLE, "--wait").expectFailure();
    load.expectServed(SECOND);
  }

  @Scenario
  void retryPushAfterRollback() {
    operator.completeSwap(SECOND, "--idempotency-key=run");
    operator.rollBackTo(FIRST, "--wait");
    retryPush(SECOND).expectFailure();
    operator.watchVersion(2).expectFailure();
    load.expectServed(FIRST);
  }

  @Scenario
  void retryPushAfterDrop() {
    operator.completeSwap(OTHER, "--idempotency-key=run");
    operator.runCommand("drop", OTHER.table(), "--yes");
    retryPush(OTHER).expectFailure();
    operator.startCommand("wait", OTHER.table(), "1").expectFailure();
  }

  private Command retryPush(Content content) {
    return operator.startCommand(
        "push", content.table(), operator.writeInput(content), "--idempotency-key=run", "--wait");
  }
}

package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.load.Load;
import java.time.Duration;
import java.util.List;

/**
 * A rollback reaches every client, and serves neither the same nor dropped data. Retried commands
 * report it.
 */
record RollbackScenarios(Cluster cluster, Operator operator, Load load) {
  @Scenario(groupsPerZone = {1, 2})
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

  /** Only zone a can download the rollback's files before its server dies. */
  @Scenario
  void rollBackWithDownloads() {
    operator.completeSwap(SECOND);
    operator.completeSwap(THIRD);
    String pattern = "server*" + operator.getBuildId(FIRST) + "*.partition";
    waitUntil("the servers have deleted version 1", () -> cluster.findFiles(pattern).isEmpty());
    for (String selector : List.of("server-b", "server-c")) {
      cluster.partitionNodes(selector, "blob-service");
      cluster.partitionNodes(selector, "server-a");
    }
    operator.rollBackTo(FIRST, "--to=1");
    Command wait = operator.watchVersion(4);
    sleepFor(Duration.ofSeconds(8));

    cluster.killNodes("server-a");
    sleepFor(Duration.ofSeconds(2));
    expectTrue(wait.isRunning(), "a pending swap while zones b and c lack the files: " + wait);
    cluster.healNetwork();
    wait.expectSuccess();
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

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge waits for a copy of a data directory that its server has left. */
class CopiedDirectoryScenarioTest extends ScenarioFixture {
  private SimulatedServer server;

  @BeforeEach
  void moveServerToCopy() {
    server = cluster.servers.getFirst();
    swapTo(createSmallBuild());
    restartServer(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "election", "restore", "forced restore"})
  void purgeWaitsForTheCopyAfterAReturnToTheOriginal(String event) {
    if (event.equals("forced restore")) {
      cluster.servers.forEach(SimulatedServer::killProcess);
      cluster.restoreFromWitnesses();
      cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    } else if (event.equals("restore")) {
      cluster.restoreFromWitnesses();
    } else if (event.equals("election")) {
      server.killProcess();
      cluster.electLeader();
    }

    restartServer(List.of());

    assertThat(purgeTable()).containsExactly("server-0 (previous disk)");
    getReconciler().markPreviousDisksErased(server.id);
    restartServer(List.of());
    assertThat(purgeTable()).isEmpty();
  }

  @Test
  void purgeWaitsForTheCopyAfterAStartOnAnotherCopyOfTheOriginal() {
    restartServer(List.of(2L));

    assertThat(purgeTable()).containsExactly("server-0 (previous disk)");
  }

  @Test
  void copyThatReturnsReportsItsOwnFiles() {
    restartServer(List.of());
    restartServer(List.of(1L));

    assertThat(purgeTable()).isEmpty();
  }

  @Test
  void restartElectionAndCopyOfTheCopyRecordNoPreviousDisk() {
    restartServer(List.of(1L));
    cluster.electLeader();
    restartServer(List.of(1L, 2L));

    assertThat(purgeTable()).isEmpty();
  }

  private void restartServer(List<Long> copyIds) {
    server.killProcess();
    server.copyIds = copyIds;
    server.startProcess();
    cluster.scheduler.runFor(MINUTE_MILLIS);
  }

  /** Returns the servers for which the purge of a replaced build waits. */
  private List<String> purgeTable() {
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(2_000);
    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(10_000);
    return getTableStatus().purgePendingServerIds();
  }
}

package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnCaseScenarioTest extends ScenarioFixture {
  @Test
  void changedCaseOfJsonMembersIsRejected() {
    publishColumns(1, "id", "name", "score");

    PublishResult result = publishColumns(2, "ID", "NAME", "SCORE");

    assertThat(result.state()).isEqualTo(State.REJECTED);
    assertThat(result.reason()).contains("value columns changed");
  }

  @Test
  void changedCaseOfKeyAndSingleValueIsAccepted() {
    publishColumns(1, "id", "name");

    assertThat(publishColumns(2, "ID", "NAME").state()).isNotEqualTo(State.REJECTED);
  }

  private PublishResult publishColumns(long id, String keyColumn, String... valueColumns) {
    BuildId buildId = new BuildId(id);
    cluster.blobStore.addBuild(
        new BuildDescription(
            buildId, 0, 1, 1000, id, keyColumn, List.of(valueColumns), List.of(100L)));
    return cluster.publishBuild(new PublishRequest(TABLE, buildId, false, "key-" + id, null));
  }
}

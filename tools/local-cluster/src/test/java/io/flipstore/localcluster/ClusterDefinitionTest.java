package io.flipstore.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterDefinitionTest {
  private final ClusterDefinition initial =
      ClusterDefinition.createEmpty().withOptions(createOptions());

  @Test
  void defaultClusterHasDocumentedAddresses() {
    Topology topology = initial.topology();
    assertThat(topology.nodes()).hasSize(19);
    assertThat(topology.getNode("blob-service").port()).isEqualTo(7400);
    assertThat(topology.getBootstrap()).startsWith("127.0.0.1:7410", "127.0.0.1:7412");
    assertThat(topology.getNode("coordinator-0").port()).isEqualTo(7434);
    assertThat(topology.getNode("gateway-a").port()).isEqualTo(7446);
  }

  @Test
  void newClusterHasOneGroupPerZone() {
    assertThat(initial.groupsPerZone()).isEqualTo(1);
  }

  @Test
  void keepsOptionsThatAreNotGivenAgain() {
    ClusterDefinition changed =
        initial.withOptions(
            createOptions()
                .basePort(9000)
                .gatewaysEnabled(false)
                .groupsPerZone(2)
                .addOverrides("swap.deadline=1m"));

    assertThat(changed.topology().getNode("server-a-0").port()).isEqualTo(9010);
    assertThat(changed.withOptions(createOptions())).isEqualTo(changed);
  }

  @Test
  void addedServersGetUnusedPorts() {
    Topology grown = initial.withOptions(createOptions().serversPerZone(50)).topology();

    assertThat(grown.nodes()).hasSize(157).containsAll(initial.topology().nodes());
    assertThat(
            grown.nodes().stream()
                .flatMapToInt(node -> IntStream.range(node.port(), node.getEndPort())))
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesToRemoveServersOrZones() {
    assertThatThrownBy(() -> initial.withOptions(createOptions().serversPerZone(2)))
        .hasMessageContaining("from 4 to 2");
    assertThatThrownBy(() -> initial.withOptions(createOptions().zoneCount(1)))
        .hasMessageContaining("from 3 to 1");
  }

  private static LocalClusterOptions createOptions() {
    return new LocalClusterOptions(Path.of("unused"));
  }
}

package io.flipstore.localcluster;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.auth.TokenSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;

/** Everything that a local cluster keeps from one start to the next. */
record ClusterDefinition(
    int formatVersion,
    String clusterId,
    String blobSecretKey,
    boolean isTlsEnabled,
    int groupsPerZone,
    List<String> overrides,
    Topology topology) {
  static final int FORMAT_VERSION = 1;

  static ClusterDefinition createEmpty() {
    return new ClusterDefinition(
        FORMAT_VERSION,
        UUID.randomUUID().toString(),
        TokenSet.generateToken(),
        false,
        ClusterFiles.DEFAULT_GROUPS_PER_ZONE,
        List.of(),
        Topology.EMPTY);
  }

  ClusterDefinition withOptions(LocalClusterOptions options) {
    Topology newTopology = topology.withOptions(options);
    if (options.basePort != null && options.basePort != LocalClusterOptions.ANY_FREE_PORT) {
      newTopology = newTopology.withBasePort(options.basePort);
    }
    int serversPerZone = newTopology.getMinServersPerZone();
    int groupCount =
        requireNonNullElse(options.groupsPerZone, Math.min(groupsPerZone, serversPerZone));
    if (groupCount > serversPerZone) {
      throw new IllegalArgumentException(
          "%d groups per zone need at least as many servers per zone, found %d"
              .formatted(groupCount, serversPerZone));
    }
    LinkedHashSet<String> allOverrides = new LinkedHashSet<>(overrides);
    options.overrides.forEach(allOverrides::addLast);
    return new ClusterDefinition(
        formatVersion,
        clusterId,
        blobSecretKey,
        requireNonNullElse(options.isTlsEnabled, isTlsEnabled),
        groupCount,
        List.copyOf(allOverrides),
        newTopology);
  }

  ClusterDefinition withTopology(Topology newTopology) {
    return new ClusterDefinition(
        formatVersion,
        clusterId,
        blobSecretKey,
        isTlsEnabled,
        groupsPerZone,
        overrides,
        newTopology);
  }

  /** Returns the settings that all configuration files of the cluster are derived from. */
  Configuration toConfiguration() {
    List<CoordinatorAddress> coordinators =
        topology.getNodes(NodeRole.COORDINATOR).stream()
            .map(node -> new CoordinatorAddress(node.id(), node.getAddress()))
            .toList();
    Configuration configuration =
        ClusterFiles.createClusterConfiguration(
            clusterId, topology.getBootstrap(), coordinators, groupsPerZone);
    for (LocalNode node : topology.getNodes(NodeRole.BLOB_SERVICE)) {
      configuration =
          configuration.withOverrides(
              ClusterFiles.createBlobServiceOverrides(
                  node.getAddress(), blobSecretKey, isTlsEnabled));
    }
    return configuration
        .withOverrides(NodeSizing.measureMachine(topology).getSettingOverrides())
        .withOverrides(overrides);
  }
}

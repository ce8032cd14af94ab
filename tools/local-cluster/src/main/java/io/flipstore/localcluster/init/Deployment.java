package io.flipstore.localcluster.init;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@code host:port} addresses of a new cluster on separate machines. */
public record Deployment(
    List<String> coordinators,
    List<String> servers,
    Optional<String> blobService,
    boolean isTlsEnabled) {
  public static final int BLOB_SERVICE_PORT = 7400;
  public static final int COORDINATOR_PORT = 7402;
  public static final int SERVER_PORT = 7410;

  private static final int MAX_BOOTSTRAP_SERVERS = 12;

  /** Parses addresses of the form {@code HOST[:PORT]}. */
  public static Deployment parse(
      List<String> coordinators,
      List<String> servers,
      Optional<String> blobService,
      boolean isTlsEnabled) {
    checkCoordinatorCount(coordinators.size());
    Deployment deployment =
        new Deployment(
            coordinators.stream().map(text -> addDefaultPort(text, COORDINATOR_PORT)).toList(),
            servers.stream().map(text -> addDefaultPort(text, SERVER_PORT)).toList(),
            blobService.map(text -> addDefaultPort(text, BLOB_SERVICE_PORT)),
            isTlsEnabled);
    Set<String> addresses = new HashSet<>();
    for (String address : deployment.getAddresses()) {
      ClusterFiles.checkHost(getHost(address));
      if (!addresses.add(address)) {
        throw new IllegalArgumentException("Address " + address + " is given twice");
      }
    }
    return deployment;
  }

  public static int checkCoordinatorCount(int count) {
    if (count != 1 && count != 3) {
      throw new IllegalArgumentException("Expected 1 or 3 coordinators, found " + count);
    }
    return count;
  }

  /** Creates the settings, with a new cluster id and new credentials for the blob service. */
  public Configuration createConfiguration(int groupsPerZone) {
    List<CoordinatorAddress> members =
        IntStream.range(0, coordinators.size())
            .mapToObj(
                index -> new CoordinatorAddress("coordinator-" + index, coordinators.get(index)))
            .toList();
    List<String> blobStoreSettings =
        blobService
            .map(address ->
                ClusterFiles.createBlobServiceOverrides(
                    address, TokenSet.generateToken(), isTlsEnabled))
            .orElse(List.of());
    return ClusterFiles.createClusterConfiguration(
            UUID.randomUUID().toString(), selectBootstrap(), members, groupsPerZone)
        .withOverrides(blobStoreSettings);
  }

  /** Writes all files of the cluster, and returns the directories to copy to other machines. */
  public List<Path> writeFiles(ClusterFiles files, Configuration configuration) throws IOException {
    files.checkNoFileExists("nodes", "client");
    files.createTokensIfMissing();
    files.writeConfigFiles(configuration, isTlsEnabled);
    List<Path> bundles = new ArrayList<>();
    for (String host : getAddresses().stream().map(Deployment::getHost).distinct().toList()) {
      bundles.add(files.writeHostBundle(ConfigProfile.NODE, host));
    }
    bundles.add(files.writeClientBundle());
    return bundles;
  }

  /** Samples the whole list, because servers are usually listed zone by zone. */
  private List<String> selectBootstrap() {
    int count = Math.min(servers.size(), MAX_BOOTSTRAP_SERVERS);
    return IntStream.range(0, count)
        .mapToObj(index -> servers.get(index * servers.size() / count))
        .toList();
  }

  private List<String> getAddresses() {
    return Stream.of(coordinators, servers, blobService.stream().toList())
        .flatMap(List::stream)
        .toList();
  }

  private static String getHost(String address) {
    return Addresses.parseAddress(address).getHostString();
  }

  private static String addDefaultPort(String text, int defaultPort) {
    String address = text.strip();
    return address.contains(":") && !address.endsWith("]") ? address : address + ":" + defaultPort;
  }
}

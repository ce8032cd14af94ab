package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The directory that every host of a run has: the runner, the releases, the configuration and the
 * settings.
 */
final class RunDirectory {
  private RunDirectory() {}

  static Path resolvePath(String name) {
    return Path.of(System.getProperty("flipstore.run.directory")).resolve(name);
  }

  static Path getAdminConfigFile() {
    return resolvePath("config/admin.yaml");
  }

  /**
   * Returns the copy of the release at {@code path} if there is one, and the runner's own if it is
   * empty.
   */
  static Release findRelease(String path) {
    return Release.findRelease(Files.exists(getCopyPath(path)) ? getCopyPath(path) : Path.of(path));
  }

  static Settings readSettings() throws IOException {
    return Json.parse(Files.readAllBytes(resolvePath("settings.json")), Settings.class);
  }

  /** Copies the releases, and writes the cluster's configuration and the settings. */
  static void prepareRun(Settings settings) throws IOException, InterruptedException {
    Topology topology = new Topology(settings);
    Files.createDirectories(resolvePath("releases"));
    List<String> releasePaths = new ArrayList<>(settings.getList("other_releases"));
    releasePaths.addAll(List.of(settings.getText("servers"), settings.getText("client")));
    for (String path : releasePaths) {
      if (!Files.exists(getCopyPath(path))) {
        Commands.runCommand("cp", "-RL", findRelease(path).directory(), getCopyPath(path));
      }
    }
    Release release = findRelease(settings.getText("servers"));
    boolean hasTls = settings.isEnabled("tls");
    List<Node> blobServices = topology.getNodes(Role.BLOB);
    List<String> endpoints =
        blobServices.stream()
            .map(node -> (hasTls ? "https://" : "http://") + node.getAddress())
            .toList();
    Commands.runCommand(
        release.getLauncher(),
        "init",
        "--dir=" + resolvePath("config"),
        hasTls ? List.of() : List.of("--insecure"),
        "--coordinators=" + joinAddresses(topology.getNodes(Role.COORDINATOR)),
        "--servers=" + joinAddresses(topology.getBootstrapServers()),
        "--blob-service=" + blobServices.getFirst().getAddress(),
        "--groups-per-zone=" + settings.getInt("groups_per_zone"),
        "--set=blob_store.endpoints=" + Json.toText(endpoints));
    List<String> otherHosts =
        topology.getHosts().stream()
            .filter(host -> !Files.exists(resolvePath("config/nodes/" + host)))
            .toList();
    if (!otherHosts.isEmpty()) {
      Commands.runCommand(
          release.getLauncher(), "add-host", "--dir=" + resolvePath("config"), otherHosts);
    }
    Files.write(resolvePath("settings.json"), Json.toBytes(settings));
  }

  private static Path getCopyPath(String path) {
    return resolvePath(
        path.isEmpty()
            ? "flipstore"
            : "releases/" + UUID.nameUUIDFromBytes(path.getBytes(StandardCharsets.UTF_8)));
  }

  private static String joinAddresses(List<Node> nodes) {
    return nodes.stream().map(Node::getAddress).collect(Collectors.joining(","));
  }
}

package io.flipstore.promisecheck.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The output directory of {@code flipstore init}. */
public record Configuration(Path directory, boolean hasTls) {
  /** Five times the default, so that a busy machine causes no timeout. */
  public static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

  /** Creates the files of a new cluster. */
  void createFiles(Installation installation, ClusterShape shape, List<Node> nodes) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "--dir=" + directory,
                "--groups-per-zone=" + shape.groupsPerZone(),
                "--coordinators=" + String.join(",", listHosts(nodes, Role.COORDINATOR)),
                "--servers=" + String.join(",", listHosts(nodes, Role.SERVER)),
                "--blob-service=" + listHosts(nodes, Role.BLOB_SERVICE).getFirst(),
                "--set=swap.deadline=" + shape.swapDeadline().toSeconds() + "s",
                "--set=lookup.warm_up_lookups=0"));
    shape.settings().forEach(setting -> arguments.add("--set=" + setting));
    if (!hasTls) {
      arguments.add("--insecure");
    }
    installation.runCommand(arguments.toArray(String[]::new));
    installation.runCommand(
        Stream.concat(
                Stream.of("add-host", "--gateway", "--dir=" + directory),
                listHosts(nodes, Role.GATEWAY).stream())
            .toArray(String[]::new));
  }

  public Path getAdminFile() {
    return directory.resolve("admin.yaml");
  }

  Path getHostDirectory(Node node) {
    return directory
        .resolve(node.getRole() == Role.GATEWAY ? "gateways" : "nodes")
        .resolve(node.getHost());
  }

  /** All nodes read one tokens file, so a change to it needs no distribution. */
  List<String> getNodeOptions(Node node) {
    boolean isGateway = node.getRole() == Role.GATEWAY;
    List<String> options =
        new ArrayList<>(
            List.of(
                "--config="
                    + getHostDirectory(node).resolve(isGateway ? "gateway.yaml" : "node.yaml"),
                "--set=tokens_file=" + directory.resolve("tokens.yaml")));
    if (isGateway) {
      options.add("--set=client.timeout=" + LOOKUP_TIMEOUT.toSeconds() + "s");
    }
    if (!hasTls) {
      options.add("--insecure");
    }
    return options;
  }

  /** Returns a client that presents the admin token. */
  public Http createHttp() {
    try {
      return new Http(hasTls, Files.readString(directory.resolve("admin.token")).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> listHosts(List<Node> nodes, Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).map(Node::getHost).toList();
  }
}

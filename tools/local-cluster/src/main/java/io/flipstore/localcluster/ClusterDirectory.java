package io.flipstore.localcluster;

import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.localcluster.init.ConfigProfile;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.FileLocks;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The files of a local cluster. */
record ClusterDirectory(Path path) {
  private static final String DEFINITION_FILE = "definition.json";
  private static final String DESCRIPTION_FILE = "cluster.json";
  private static final String DATA_DIRECTORY = "node-data";

  ClusterFiles getFiles() {
    return new ClusterFiles(path);
  }

  Path getDataDirectory(LocalNode node) {
    return path.resolve(DATA_DIRECTORY).resolve(node.id());
  }

  Path getLogFile(LocalNode node) {
    return path.resolve("logs").resolve(node.id() + ".log");
  }

  /** Excludes other processes from starting or stopping nodes until the result is closed. */
  FileChannel acquireLock() throws IOException {
    return FileLocks.acquireLock(path.resolve("cluster.lock"));
  }

  Optional<ClusterDefinition> readDefinition() throws IOException {
    Path file = path.resolve(DEFINITION_FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    ClusterDefinition definition = readJson(file, ClusterDefinition.class);
    if (definition.formatVersion() != ClusterDefinition.FORMAT_VERSION) {
      throw new IOException(
          "Unsupported format_version in %s: expected %d, found %d"
              .formatted(file, ClusterDefinition.FORMAT_VERSION, definition.formatVersion()));
    }
    return Optional.of(definition);
  }

  void writeDefinition(ClusterDefinition definition) throws IOException {
    Path file = path.resolve(DEFINITION_FILE);
    if (!Files.exists(file)) {
      getFiles().checkNoFileExists(DESCRIPTION_FILE, DATA_DIRECTORY);
    }
    writeJson(file, definition);
  }

  void writeConfigFiles(ClusterDefinition definition) throws IOException {
    ClusterFiles files = getFiles();
    files.createTokensIfMissing();
    files.writeConfigFiles(definition.toConfiguration(), definition.isTlsEnabled());
    // The one user of a local cluster is also its operator.
    AtomicFiles.write(
        files.getConfigFile(ConfigProfile.CLIENT),
        Files.readAllBytes(files.getConfigFile(ConfigProfile.ADMIN)));
    if (definition.isTlsEnabled()) {
      files.issueLoopbackCertificate();
    }
  }

  ClusterDescription readDescription() throws IOException {
    return readJson(path.resolve(DESCRIPTION_FILE), ClusterDescription.class);
  }

  /** Returns the pid that each node was last started with, by node id. */
  Map<String, Long> readPids() throws IOException {
    Map<String, Long> pids = new HashMap<>();
    if (Files.exists(path.resolve(DESCRIPTION_FILE))) {
      for (ClusterDescription.Node node : readDescription().nodes()) {
        if (node.pid() != null) {
          pids.put(node.id(), node.pid());
        }
      }
    }
    return pids;
  }

  void writeDescription(Topology topology, Map<String, Long> pids) throws IOException {
    List<ClusterDescription.Node> nodes = new ArrayList<>();
    for (LocalNode node : topology.nodes()) {
      nodes.add(
          new ClusterDescription.Node(
              node.id(),
              node.role().toString(),
              node.zone(),
              pids.get(node.id()),
              node.getAddress(),
              node.getHttpAddress(),
              node.role() == NodeRole.GATEWAY ? node.getRespAddress() : null,
              getDataDirectory(node),
              getLogFile(node)));
    }
    writeJson(
        path.resolve(DESCRIPTION_FILE),
        new ClusterDescription(
            String.join(",", topology.getBootstrap()),
            getFiles().getConfigFile(ConfigProfile.CLIENT),
            nodes));
  }

  private static <T> T readJson(Path file, Class<T> type) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try {
      return Json.parse(content, type);
    } catch (IOException e) {
      throw new IOException(file + " is damaged or does not belong to a local cluster", e);
    }
  }

  private static void writeJson(Path file, Object value) throws IOException {
    AtomicFiles.writeString(
        file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }
}

package io.flipstore.localcluster;

import io.flipstore.localcluster.init.ConfigProfile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Creates the class data sharing archive that the launcher uses, from the classes that real nodes
 * load. It halves start-up times and lets servers share memory. See journal/local-cluster.md.
 */
record ClassArchive(Path archiveFile, ClusterDirectory directory) {
  private static final List<String> RECORDING_NODE_IDS =
      List.of("server-a-0", "coordinator-0", "gateway-a");

  /** Returns empty if the archive exists or the installation is read-only. */
  static Optional<ClassArchive> findMissingArchive(ClusterDirectory directory) {
    return Optional.ofNullable(System.getProperty("flipstore.class.archive"))
        .map(Path::of)
        .filter(file -> !Files.exists(file) && Files.isWritable(file.resolveSibling("")))
        .map(file -> new ClassArchive(file, directory));
  }

  List<String> getRecordingOptions(LocalNode node) {
    return RECORDING_NODE_IDS.contains(node.id())
        ? List.of("-XX:DumpLoadedClassList=" + getListName(node.id()))
        : List.of();
  }

  /** Starts a process that creates the archive. Everything also works if it fails. */
  Process startCreation() throws IOException {
    ProcessBuilder builder = Installation.getCurrent().createProcessBuilder(List.of());
    builder.command(
        "bash",
        Installation.getCurrent().home().resolve("libexec/create-class-archive.sh").toString(),
        archiveFile.toString(),
        directory.getFiles().getConfigFile(ConfigProfile.ADMIN).toString());
    RECORDING_NODE_IDS.stream()
        .map(id -> directory.path().resolve(getListName(id)))
        .filter(Files::exists)
        .forEach(list -> builder.command().add(list.toString()));
    return builder
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(directory.path().resolve("logs/class-archive.log").toFile())
        .start();
  }

  /** The name is relative to a node's working directory, because JVM options cannot have spaces. */
  private static String getListName(String nodeId) {
    return "logs/" + nodeId + ".classlist";
  }
}

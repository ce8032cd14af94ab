package io.flipstore.localcluster;

import io.flipstore.localcluster.init.ConfigProfile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Creates the class data sharing archives that the launcher uses, from the classes that real nodes
 * load. They shorten start-up times and let servers share memory. See journal/local-cluster.md.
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

  /** Starts to create the archive for the default collectors, which oversubscribed nodes use. */
  Process startDefaultCreation() throws IOException {
    return startScript("default");
  }

  /** Starts to create every missing archive. */
  void startFullCreation() throws IOException {
    startScript("all");
  }

  /** Everything also works if the script fails. */
  private Process startScript(String scope) throws IOException {
    ProcessBuilder builder = Installation.getCurrent().createProcessBuilder(List.of());
    builder.command(
        "bash",
        Installation.getCurrent().home().resolve("libexec/create-class-archive.sh").toString(),
        scope,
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

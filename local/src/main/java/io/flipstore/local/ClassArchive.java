package io.flipstore.local;

import io.flipstore.local.init.ConfigProfile;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A class data sharing archive that all servers of a large local cluster map, so that each needs
 * less memory and start-up time. See journal/local-cluster.md.
 *
 * <p>File names are relative to the cluster's directory, which is the working directory of its
 * processes, because {@code FLIPSTORE_JAVA_OPTIONS} cannot carry a path with spaces.
 */
record ClassArchive(ClusterDirectory directory) {
  private static final String ARCHIVE = "classes.jsa";
  private static final String TEMPORARY_ARCHIVE = "classes.jsa.tmp";
  private static final String SERVER_LIST = "server.classlist";
  private static final String MERGED_LIST = "merged.classlist";
  private static final String RECORDING_SERVER_ID = "server-a-0";

  /** Deletes the archive, which is valid only for one build of the jars. */
  void deleteArchive() throws IOException {
    Files.deleteIfExists(resolveFile(ARCHIVE));
  }

  List<String> getJavaOptions(LocalNode server) {
    if (Files.exists(resolveFile(ARCHIVE))) {
      // Relocation to a random address would give each process a private copy of the pages.
      return List.of(
          "-XX:SharedArchiveFile=" + ARCHIVE,
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0");
    }
    return server.id().equals(RECORDING_SERVER_ID)
        ? List.of("-XX:DumpLoadedClassList=" + SERVER_LIST)
        : List.of();
  }

  /**
   * Archives the classes that the recording server has loaded. Servers also run without the result.
   */
  void createArchiveIfMissing() throws IOException, InterruptedException {
    if (Files.exists(resolveFile(ARCHIVE)) || !Files.exists(resolveFile(SERVER_LIST))) {
      return;
    }
    // A server loads the S3 client only at its first download. The doctor command loads it at once.
    Path configFile = directory.getFiles().getConfigFile(ConfigProfile.NODE);
    runCommand(
        List.of("-XX:DumpLoadedClassList=" + MERGED_LIST),
        "doctor",
        "--config",
        configFile.toString());
    Set<String> entries = new LinkedHashSet<>();
    for (String list : List.of(SERVER_LIST, MERGED_LIST)) {
      String text = Files.readString(resolveFile(list));
      // The last line may be incomplete, and class ids are local to one list.
      text.substring(0, text.lastIndexOf('\n') + 1)
          .lines()
          .forEach(line -> entries.add(line.replaceFirst(" id: \\d+$", "")));
    }
    entries.removeIf(line -> line.contains(" id: "));
    Files.write(resolveFile(MERGED_LIST), entries);
    Files.delete(resolveFile(SERVER_LIST));
    List<String> dumpOptions =
        List.of(
            "-Xshare:dump",
            "-XX:SharedClassListFile=" + MERGED_LIST,
            "-XX:SharedArchiveFile=" + TEMPORARY_ARCHIVE);
    if (runCommand(dumpOptions, "server") == 0) {
      Files.move(
          resolveFile(TEMPORARY_ARCHIVE), resolveFile(ARCHIVE), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private int runCommand(List<String> javaOptions, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder builder = Installation.getCurrent().createProcessBuilder(List.of(arguments));
    builder.environment().put(Installation.JAVA_OPTIONS_VARIABLE, String.join(" ", javaOptions));
    return builder
        .directory(directory.path().toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(resolveFile("logs/class-archive.log").toFile()))
        .start()
        .waitFor();
  }

  private Path resolveFile(String name) {
    return directory.path().resolve(name);
  }
}

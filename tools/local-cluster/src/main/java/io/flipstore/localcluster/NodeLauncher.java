package io.flipstore.localcluster;

import static io.flipstore.localcluster.Installation.JAVA_OPTIONS_VARIABLE;

import io.flipstore.localcluster.init.ConfigProfile;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Starts the process of one node. */
record NodeLauncher(ClusterDirectory directory, LocalClusterOptions options, NodeSizing sizing) {

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  Process launchNode(LocalNode node, List<String> overrides) throws IOException {
    ProcessBuilder builder =
        Installation.getCurrent().createProcessBuilder(createArguments(node, overrides));
    builder.environment().put(JAVA_OPTIONS_VARIABLE, String.join(" ", createJavaOptions(node)));
    if (sizing.isOversubscribed()) {
      builder.environment().put("MALLOC_ARENA_MAX", "1");
    }
    options.processCustomizer.accept(node, builder);
    if (options.isDetached) {
      builder.command().addFirst(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    }
    Path logFile = directory.getLogFile(node);
    Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
    return builder
        .directory(directory.path().toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(logFile.toFile()))
        .start();
  }

  private List<String> createArguments(LocalNode node, List<String> overrides) {
    NodeRole role = node.role();
    ConfigProfile profile = role == NodeRole.GATEWAY ? ConfigProfile.GATEWAY : ConfigProfile.NODE;
    List<String> arguments = new ArrayList<>(List.of(role.toString()));
    if (role != NodeRole.BLOB_SERVICE) {
      arguments.addAll(List.of("--id", node.id()));
    }
    arguments.addAll(List.of("--data-dir", directory.getDataDirectory(node).toString()));
    arguments.addAll(List.of("--config", directory.getFiles().getConfigFile(profile).toString()));
    if (role != NodeRole.COORDINATOR) {
      arguments.addAll(List.of("--listen", node.getAddress()));
    }
    if (role == NodeRole.SERVER || role == NodeRole.GATEWAY) {
      arguments.addAll(List.of("--zone", Objects.requireNonNull(node.zone())));
    }
    overrides.forEach(override -> arguments.addAll(List.of("--set", override)));
    return arguments;
  }

  private List<String> createJavaOptions(LocalNode node) {
    List<String> javaOptions = new ArrayList<>(sizing.getJavaOptions(node.role()));
    ClassArchive.findMissingArchive(directory)
        .ifPresent(archive -> javaOptions.addAll(archive.getRecordingOptions(node)));
    javaOptions.add(System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""));
    javaOptions.addAll(options.javaOptions);
    if (node.role() == NodeRole.SERVER) {
      javaOptions.addAll(options.serverJavaOptions);
    }
    return javaOptions;
  }
}

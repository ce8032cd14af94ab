package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One host of the cluster and the process on it. */
public final class Node {
  private final String id;
  private final Role role;
  private final String zone;
  private final String host;
  private final Path directory;
  private final List<String> settings = new ArrayList<>();
  private boolean isClientCacheDisabled;
  private String processId;
  private int descriptorLimit;
  private @Nullable Process process;

  Node(String id, Role role, String zone, String host, Path directory) {
    this.id = id;
    this.role = role;
    this.zone = zone;
    this.host = host;
    this.directory = directory;
    processId = id;
  }

  public String getId() {
    return id;
  }

  public Role getRole() {
    return role;
  }

  public String getZone() {
    return zone;
  }

  public String getHost() {
    return host;
  }

  public Disk getDisk() {
    return new Disk(directory.resolve("disks").resolve(id));
  }

  public Path getLogFile() {
    return directory.resolve(id + ".log");
  }

  /** Adds a {@code NAME=VALUE} setting from the next start on. */
  public void addSetting(String setting) {
    settings.add(setting);
  }

  /** Makes a gateway send every lookup to a server, from its next start on. */
  public void disableClientCache() {
    isClientCacheDisabled = true;
  }

  /** Limits the open files from the next start on. */
  public void setDescriptorLimit(int limit) {
    descriptorLimit = limit;
  }

  /** Uses another node's {@code --id} from the next start on. */
  public void copyIdentity(Node original) {
    processId = original.id;
  }

  void launchProcess(Installation installation, Configuration configuration) {
    expectTrue(process == null, id + " to be stopped before it starts");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role.command, "--id", processId, "--data-dir", getDisk().directory().toString()));
    arguments.addAll(configuration.getNodeOptions(this));
    if (role != Role.COORDINATOR) {
      arguments.addAll(List.of("--listen", host + ":" + role.listenPort));
    }
    if (role == Role.SERVER || role == Role.GATEWAY) {
      arguments.addAll(List.of("--zone", zone));
    }
    if (isClientCacheDisabled && installation.hasClientCache()) {
      arguments.add("--set=client.cache_size=0");
    }
    settings.forEach(setting -> arguments.addAll(List.of("--set", setting)));

    List<String> commandLine = new ArrayList<>(Network.getHostPrefix(this));
    if (descriptorLimit > 0) {
      commandLine.addAll(List.of("prlimit", "--nofile=" + descriptorLimit));
    }
    commandLine.addAll(installation.createCommandLine(arguments));
    try {
      process =
          new ProcessBuilder(commandLine)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void sendSignal(String signal) {
    expectNoCrash();
    Command.runProgram(
        "sh", "-c", "kill -%s %d".formatted(signal, requireNonNull(process, id).pid()));
  }

  void waitForExit() {
    Process exiting = requireNonNull(process, id);
    waitUntil(id + " exits", () -> !exiting.isAlive());
    process = null;
  }

  /** Returns whether the process exited without a signal from the scenario. */
  public boolean hasCrashed() {
    return process != null && !process.isAlive();
  }

  void expectNoCrash() {
    expectTrue(!hasCrashed(), id + " to keep running; see " + getLogFile().getFileName());
  }

  @Override
  public String toString() {
    return id;
  }
}

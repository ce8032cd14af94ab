package io.flipstore.localcluster;

import io.flipstore.localcluster.init.Deployment;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.LoopbackPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Options of {@link LocalCluster#start}. Not thread-safe. An option that is not set keeps the value
 * that the directory was last started with, or its default in a new directory.
 */
public final class LocalClusterOptions {
  /** The base port that selects a free range. */
  public static final int ANY_FREE_PORT = 0;

  final Path directory;
  final List<String> overrides = new ArrayList<>();
  final List<String> javaOptions = new ArrayList<>();
  final List<String> serverJavaOptions = new ArrayList<>();
  @Nullable Integer zoneCount;
  @Nullable Integer groupsPerZone;
  @Nullable Integer serversPerZone;
  @Nullable Integer coordinatorCount;
  @Nullable Integer basePort;
  @Nullable Boolean isTlsEnabled;
  @Nullable Boolean hasGateways;
  @Nullable Boolean hasBlobService;
  boolean isDetached;
  Consumer<Configuration> settingsValidator = _ -> {};
  Consumer<String> progressListener = _ -> {};
  BiConsumer<LocalNode, ProcessBuilder> processCustomizer = (_, _) -> {};

  public LocalClusterOptions(Path directory) {
    this.directory = directory;
  }

  /** Default: 3. */
  public LocalClusterOptions zoneCount(int count) {
    zoneCount = checkRange("zones", count, 1, 26);
    return this;
  }

  /** Default: 2, or 1 with one server per zone. */
  public LocalClusterOptions groupsPerZone(int count) {
    groupsPerZone = checkRange("groups per zone", count, 1, 16);
    return this;
  }

  /** Default: 4. A larger count than the directory has adds servers. */
  public LocalClusterOptions serversPerZone(int count) {
    serversPerZone = checkRange("servers per zone", count, 1, 2000);
    return this;
  }

  /** 1 or 3. Default: 3. */
  public LocalClusterOptions coordinatorCount(int count) {
    coordinatorCount = Deployment.checkCoordinatorCount(count);
    return this;
  }

  /** The first port of the cluster's range, or {@link #ANY_FREE_PORT}. Default: 7400. */
  public LocalClusterOptions basePort(int port) {
    basePort = checkRange("base port", port, 0, LoopbackPorts.MAX_PORT);
    return this;
  }

  public LocalClusterOptions swapDeadline(Duration deadline) {
    return addOverrides("swap.deadline=" + Durations.format(deadline));
  }

  /** Default: false. */
  public LocalClusterOptions tlsEnabled(boolean isEnabled) {
    isTlsEnabled = isEnabled;
    return this;
  }

  /** Whether each zone has a gateway. Default: true. */
  public LocalClusterOptions gatewaysEnabled(boolean isEnabled) {
    hasGateways = isEnabled;
    return this;
  }

  /** Default: true. Without it, {@code blob_store.*} overrides must name an external store. */
  public LocalClusterOptions blobServiceEnabled(boolean isEnabled) {
    hasBlobService = isEnabled;
    return this;
  }

  /** Adds {@code name=value} settings to every configuration file. */
  public LocalClusterOptions addOverrides(String... settings) {
    overrides.addAll(List.of(settings));
    return this;
  }

  /** Adds JVM options, which must not contain spaces, to every node. Not stored. */
  public LocalClusterOptions addJavaOptions(String... options) {
    javaOptions.addAll(List.of(options));
    return this;
  }

  /** Like {@link #addJavaOptions}, for servers only. */
  public LocalClusterOptions addServerJavaOptions(String... options) {
    serverJavaOptions.addAll(List.of(options));
    return this;
  }

  /** Whether nodes outlive this process. By default they are killed when it exits. */
  public LocalClusterOptions detached(boolean isDetached) {
    this.isDetached = isDetached;
    return this;
  }

  /** Sets a function that rejects invalid settings before they are stored. */
  public LocalClusterOptions settingsValidator(Consumer<Configuration> validator) {
    settingsValidator = validator;
    return this;
  }

  public LocalClusterOptions progressListener(Consumer<String> listener) {
    progressListener = listener;
    return this;
  }

  /**
   * Sets a function that edits a node's command or environment before each start. A command that it
   * prepends must {@code exec} the rest, as {@code taskset} does. Not stored.
   */
  public LocalClusterOptions processCustomizer(BiConsumer<LocalNode, ProcessBuilder> customizer) {
    processCustomizer = customizer;
    return this;
  }

  private static int checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "Invalid value %d for %s: expected %d to %d".formatted(value, name, minimum, maximum));
    }
    return value;
  }
}

package io.flipstore.cli;

import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --config} and {@code --set} options. */
public final class ConfigOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Configuration file. Default: FLIPSTORE_CONFIG, else the local cluster's.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Override a setting of the configuration file. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  /** Returns the directory of the local cluster when {@code --dir} is not given. */
  public static Path getDefaultLocalDirectory() {
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return Path.of(home, ".flipstore", "local");
  }

  public Optional<Path> findConfigFile() {
    if (file != null) {
      return Optional.of(file);
    }
    String variable = System.getenv("FLIPSTORE_CONFIG");
    if (variable != null && !variable.isEmpty()) {
      return Optional.of(Path.of(variable));
    }
    return Optional.of(getDefaultLocalDirectory().resolve("client.yaml")).filter(Files::exists);
  }

  public Path getConfigFile() {
    return findConfigFile()
        .orElseThrow(() ->
            new ConfigurationException(
                "No cluster is configured. Pass --config FILE, set FLIPSTORE_CONFIG, or run 'flipstore local start'"));
  }

  public Configuration loadConfiguration() {
    Configuration configuration = Configuration.load(getConfigFile()).withOverrides(overrides);
    configuration.checkNames();
    return configuration;
  }

  public BlobStoreSettings loadStoreSettings() {
    return loadConfiguration().getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
  }
}

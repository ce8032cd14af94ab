package io.flipstore.runtime;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import io.flipstore.protocol.settings.SettingSyntax;
import io.flipstore.protocol.settings.SettingTree;
import io.flipstore.protocol.settings.TokenReader;
import io.flipstore.protocol.settings.YamlParser;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One YAML configuration file with its command-line overrides. Immutable.
 *
 * <p>Names are dotted paths such as {@code tls.ca_file}. Each module binds its own section with
 * {@link #getSection}. Methods throw {@link ConfigurationException} for a missing or invalid
 * setting.
 */
public final class Configuration {
  private static final Pattern OVERRIDE = Pattern.compile("((?:[\\w-]+\\.)*[\\w-]+)=(.*)");
  private static final SettingSyntax SYNTAX = new ServiceSettingSyntax();

  private static final List<String> TOP_LEVEL_NAMES =
      List.of(
          "blob_store",
          "bootstrap",
          "client",
          "cluster_id",
          "coordinator",
          "coordinators",
          "gateway",
          "hide_unreadable_tables",
          "lookup",
          "server",
          "swap",
          "tls",
          "token_file",
          "tokens_file",
          "zone");
  private static final List<String> TLS_NAMES = List.of("ca_file", "certificate_file", "key_file");

  private final SettingTree settings;
  private final @Nullable Path file;

  private Configuration(SettingTree settings, @Nullable Path file) {
    this.settings = settings;
    this.file = file;
  }

  public static Configuration load(Path file) {
    try {
      return new Configuration(SettingTree.readFile(file, SYNTAX), file.toAbsolutePath());
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot read " + file + ": " + Errors.describe(e).replace(file + ": ", ""), e);
    }
  }

  /** Creates a configuration with no file, whose paths are relative to the working directory. */
  public static Configuration createEmpty() {
    return new Configuration(SettingTree.wrapMapping(Map.of(), SYNTAX), null);
  }

  /**
   * Returns a copy with each {@code name=value} applied. A value in brackets or braces is a YAML
   * list or mapping, and an empty value removes the setting.
   */
  public Configuration withOverrides(List<String> overrides) {
    SettingTree copy = settings;
    for (String override : overrides) {
      copy = applyOverride(copy, override);
    }
    return new Configuration(copy, file);
  }

  /** Returns a copy in which the top-level setting {@code name} is {@code value}. */
  public Configuration withSetting(String name, Object value) {
    return new Configuration(
        settings.withValue(name, Json.MAPPER.convertValue(value, Object.class)), file);
  }

  /** Writes the settings to {@code outputFile}. Relative paths are written unchanged. */
  public void write(Path outputFile) throws IOException {
    YAMLFactory factory =
        YAMLFactory.builder()
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .disable(YAMLGenerator.Feature.SPLIT_LINES)
            .build();
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = factory.createGenerator(text)) {
      Json.MAPPER.writeValue(generator, settings.getMapping(""));
    }
    AtomicFiles.writeString(outputFile, text.toString());
  }

  /** Returns the absolute path of the file that was loaded. */
  public Path getFile() {
    if (file == null) {
      throw new ConfigurationException("The configuration was not loaded from a file");
    }
    return file;
  }

  /** Returns the names of the top-level settings and sections. */
  public List<String> getNames() {
    return settings.getMapping("").keySet().stream().map(String::valueOf).toList();
  }

  /** Rejects a misspelled name among those that no {@link #getSection} call checks. */
  public void checkNames() {
    settings.checkNames("", TOP_LEVEL_NAMES);
    settings.checkNames("tls", TLS_NAMES);
  }

  /** Returns {@code defaults} with the settings of section {@code name} applied. */
  public <T extends Record> T getSection(String name, T defaults) {
    return settings.getSection(name, defaults);
  }

  public <T> Optional<T> findValue(String name, Class<T> type) {
    return settings.findValue(name, type);
  }

  public <T> T getValue(String name, Class<T> type) {
    return settings.getValue(name, type);
  }

  /** Returns a path setting, resolved against the directory of the configuration file. */
  public Optional<Path> findPath(String name) {
    return findValue(name, Path.class);
  }

  public Path getPath(String name) {
    return getValue(name, Path.class);
  }

  public String getClusterId() {
    return getValue("cluster_id", String.class);
  }

  /** Returns the {@code host:port} of each bootstrap server. */
  public List<String> getBootstrap() {
    return settings.getBootstrap();
  }

  public List<CoordinatorAddress> getCoordinators() {
    return List.of(getValue("coordinators", CoordinatorAddress[].class));
  }

  public Optional<String> findZone() {
    return findValue("zone", String.class);
  }

  /** Returns the TLS files, or empty if the cluster uses plaintext. */
  public Optional<TlsSettings> findTls() {
    return findValue("tls", Object.class)
        .map(_ ->
            new TlsSettings(
                getPath("tls.ca_file"),
                findPath("tls.certificate_file").orElse(null),
                findPath("tls.key_file").orElse(null)));
  }

  /** Reads the token that this process presents. Each call reads {@code token_file} again. */
  public Optional<String> readToken() {
    return findPath("token_file").map(Configuration::readTokenFile);
  }

  private static String readTokenFile(Path tokenFile) {
    try {
      return TokenReader.readToken(tokenFile);
    } catch (IOException e) {
      throw new ConfigurationException("Cannot read token_file: " + Errors.describe(e), e);
    }
  }

  private static SettingTree applyOverride(SettingTree settings, String override) {
    Matcher matcher = OVERRIDE.matcher(override);
    if (!matcher.matches()) {
      throw new ConfigurationException(
          "Invalid override '" + override + "': expected NAME=VALUE, such as swap.deadline=10m");
    }
    String name = matcher.group(1);
    String value = matcher.group(2);
    if (!value.startsWith("[") && !value.startsWith("{")) {
      return settings.withValue(name, value.isEmpty() ? null : value);
    }
    try {
      return settings.withValue(name, YamlParser.parseDocument(value).orElseThrow());
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "The value of " + name + " is not a valid YAML list or mapping", e);
    }
  }
}

package io.flipstore.runtime;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
  private static final Pattern OVERRIDE = Pattern.compile("((?:[\\w-]+\\.)*)([\\w-]+)=(.*)");

  private static final List<String> TOP_LEVEL_NAMES =
      List.of(
          "blob_store",
          "bootstrap",
          "client",
          "cluster_id",
          "coordinator",
          "coordinators",
          "gateway",
          "lookup",
          "server",
          "swap",
          "tls",
          "token_file",
          "tokens_file",
          "zone");
  private static final List<String> TLS_NAMES = List.of("ca_file", "certificate_file", "key_file");

  private final ObjectNode root;
  private final @Nullable Path file;

  private Configuration(ObjectNode root, @Nullable Path file) {
    this.root = root;
    this.file = file;
  }

  public static Configuration load(Path file) {
    return new Configuration(YamlFiles.read(file), file.toAbsolutePath());
  }

  /** Creates a configuration with no file, whose paths are relative to the working directory. */
  public static Configuration createEmpty() {
    return new Configuration(JsonNodeFactory.instance.objectNode(), null);
  }

  /**
   * Returns a copy with each {@code name=value} applied. A value in brackets or braces is a YAML
   * list or mapping, and an empty value removes the setting.
   */
  public Configuration withOverrides(List<String> overrides) {
    ObjectNode copy = root.deepCopy();
    overrides.forEach(override -> applyOverride(copy, override));
    return new Configuration(copy, file);
  }

  /** Returns a copy in which the top-level setting {@code name} is {@code value}. */
  public Configuration withSetting(String name, Object value) {
    ObjectNode copy = root.deepCopy();
    copy.set(name, Json.MAPPER.valueToTree(value));
    return new Configuration(copy, file);
  }

  /** Writes the settings to {@code outputFile}. Relative paths are written unchanged. */
  public void write(Path outputFile) throws IOException {
    YamlFiles.write(outputFile, root);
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
    return root.properties().stream().map(Map.Entry::getKey).toList();
  }

  /** Rejects a misspelled name among those that no {@link #getSection} call checks. */
  public void checkNames() {
    checkNames(root, "", TOP_LEVEL_NAMES);
    checkNames(root.path("tls"), "tls.", TLS_NAMES);
  }

  private void checkNames(JsonNode section, String prefix, List<String> expectedNames) {
    for (Map.Entry<String, JsonNode> setting : section.properties()) {
      if (!expectedNames.contains(setting.getKey())) {
        throw new ConfigurationException(
            "Invalid setting %s%s in %s: unknown name, expected one of %s"
                .formatted(prefix, setting.getKey(), describeSource(), expectedNames));
      }
    }
  }

  /** Returns {@code defaults} with the settings of section {@code name} applied. */
  @SuppressWarnings("unchecked") // Records are final, so the runtime class is T.
  public <T extends Record> T getSection(String name, T defaults) {
    return findNode(name)
        .map(node -> merge(Json.MAPPER.valueToTree(defaults), node))
        .map(node -> (T) bindNode(node, defaults.getClass(), name))
        .orElse(defaults);
  }

  public <T> Optional<T> findValue(String name, Class<T> type) {
    return findNode(name).map(node -> bindNode(node, type, name));
  }

  public <T> T getValue(String name, Class<T> type) {
    return findValue(name, type).orElseThrow(() -> createMissingError(name));
  }

  /** Returns a path setting, resolved against the directory of the configuration file. */
  public Optional<Path> findPath(String name) {
    return findValue(name, Path.class);
  }

  public Path getPath(String name) {
    return findPath(name).orElseThrow(() -> createMissingError(name));
  }

  public String getClusterId() {
    return getValue("cluster_id", String.class);
  }

  /** Returns the {@code host:port} of each bootstrap server. */
  public List<String> getBootstrap() {
    return Arrays.stream(getValue("bootstrap", String[].class))
        .flatMap(entry -> Arrays.stream(entry.split(",")))
        .map(String::strip)
        .toList();
  }

  public List<CoordinatorAddress> getCoordinators() {
    return List.of(getValue("coordinators", CoordinatorAddress[].class));
  }

  public Optional<String> findZone() {
    return findValue("zone", String.class);
  }

  /** Returns the TLS files, or empty if the cluster uses plaintext. */
  public Optional<TlsSettings> findTls() {
    return findNode("tls")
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
      String token = Files.readString(tokenFile).strip();
      if (token.isEmpty() || !token.chars().allMatch(c -> c > ' ' && c <= '~')) {
        throw new ConfigurationException(
            "token_file " + tokenFile + " must contain one token of printable ASCII characters");
      }
      return token;
    } catch (IOException e) {
      throw new ConfigurationException("Cannot read token_file: " + Errors.describe(e), e);
    }
  }

  private <T> T bindNode(JsonNode node, Class<T> type, String name) {
    Path baseDirectory = file == null ? Path.of("").toAbsolutePath() : file.resolveSibling("");
    return SettingBinder.bind(node, type, name, describeSource(), baseDirectory);
  }

  private Optional<JsonNode> findNode(String name) {
    JsonNode node = root.at("/" + name.replace('.', '/'));
    return node.isMissingNode() || node.isNull() ? Optional.empty() : Optional.of(node);
  }

  private ConfigurationException createMissingError(String name) {
    return new ConfigurationException("Setting " + name + " is missing from " + describeSource());
  }

  private String describeSource() {
    return file == null ? "the configuration" : file.toString();
  }

  private static JsonNode merge(JsonNode defaults, JsonNode settings) {
    if (!(defaults instanceof ObjectNode result) || !settings.isObject()) {
      return settings;
    }
    for (Map.Entry<String, JsonNode> setting : settings.properties()) {
      if (!setting.getValue().isNull()) {
        result.set(setting.getKey(), merge(result.path(setting.getKey()), setting.getValue()));
      }
    }
    return result;
  }

  private static void applyOverride(ObjectNode root, String override) {
    Matcher matcher = OVERRIDE.matcher(override);
    if (!matcher.matches()) {
      throw new ConfigurationException(
          "Invalid override '" + override + "': expected NAME=VALUE, such as swap.deadline=10m");
    }
    ObjectNode parent = root;
    for (String section : matcher.group(1).split("\\.", -1)) {
      if (!section.isEmpty()) {
        parent =
            parent.get(section) instanceof ObjectNode child ? child : parent.putObject(section);
      }
    }
    String name = matcher.group(2);
    String value = matcher.group(3);
    try {
      if (value.isEmpty()) {
        parent.remove(name);
      } else {
        boolean isCollection = value.startsWith("[") || value.startsWith("{");
        parent.set(name, isCollection ? YamlFiles.parse(value) : new TextNode(value));
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "The value of " + matcher.group(1) + name + " is not a valid YAML list or mapping", e);
    }
  }
}

package io.flipstore.client.internal;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.protocol.Durations;
import io.flipstore.protocol.YamlParser;
import io.flipstore.protocol.net.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds {@link ClientSettings} from a configuration document and overrides with dotted names. */
public final class SettingsParser {
  static final Duration MAX_DURATION = Duration.ofDays(1);
  private static final Duration DEFAULT_MIN_HEDGE_DELAY = Duration.ofNanos(500_000);
  private static final Duration DEFAULT_MAX_HEDGE_DELAY = Duration.ofSeconds(1);

  private final Map<String, Object> unreadValues = new HashMap<>();
  private final Path baseDirectory;

  private SettingsParser(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Parses the YAML {@code file}, or only {@code overrides} if it is null. */
  public static ClientSettings parseFile(@Nullable Path file, Map<String, ?> overrides) {
    if (file == null) {
      return parseDocument(Map.of(), Path.of(""), overrides);
    }
    Object document;
    try {
      document = YamlParser.parseDocument(Files.readString(file)).orElse(null);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read configuration file " + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Configuration file " + file + " has " + e.getMessage(), e);
    }
    if (!(document instanceof Map<?, ?> mapping)) {
      throw new IllegalArgumentException("Configuration file " + file + " is not a YAML mapping");
    }
    return parseDocument(mapping, file.toAbsolutePath().resolveSibling(""), overrides);
  }

  /** Parses nested maps. Relative paths are resolved against {@code baseDirectory}. */
  public static ClientSettings parseDocument(
      Map<?, ?> document, Path baseDirectory, Map<String, ?> overrides) {
    SettingsParser parser = new SettingsParser(baseDirectory);
    parser.addSection("", document);
    parser.addSection("tls.", document.get("tls"));
    parser.addSection("client.", document.get("client"));
    parser.unreadValues.putAll(overrides);
    return parser.readSettings();
  }

  private void addSection(String prefix, @Nullable Object section) {
    if (section instanceof Map<?, ?> mapping) {
      mapping.forEach((name, value) -> unreadValues.put(prefix + name, value));
    } else if (section != null) {
      throw new IllegalArgumentException("Settings " + prefix + "* must be a YAML mapping");
    }
  }

  private ClientSettings readSettings() {
    Object zone = unreadValues.remove("zone");
    Object clusterId = unreadValues.remove("cluster_id");
    Duration minHedgeDelay = readDuration("client.min_hedge_delay", DEFAULT_MIN_HEDGE_DELAY);
    Duration maxHedgeDelay = readDuration("client.max_hedge_delay", DEFAULT_MAX_HEDGE_DELAY);
    if (minHedgeDelay.compareTo(maxHedgeDelay) > 0) {
      throw createError(
          "client.min_hedge_delay", minHedgeDelay, "at most max_hedge_delay " + maxHedgeDelay);
    }
    ClientSettings settings =
        new ClientSettings(
            readBootstrap(),
            clusterId == null ? null : clusterId.toString(),
            zone == null ? null : zone.toString(),
            readPath("token_file"),
            readPath("tls.ca_file"),
            readDuration("client.timeout", Duration.ofSeconds(1)),
            readDuration("client.bootstrap_timeout", Duration.ofSeconds(10)),
            minHedgeDelay,
            maxHedgeDelay,
            readNumber("client.hedge_budget", Double::valueOf, 0.04, 0.0, 1.0),
            readDuration("client.failover_delay", Duration.ofMillis(20)),
            readDuration("client.ping_interval", Duration.ofMinutes(1)),
            readNumber("client.io_threads", Integer::valueOf, 1, 1, 256),
            readNumber("client.max_pending_lookups", Integer::valueOf, 65_536, 1, 1 << 30),
            readBoolean("client.warm_up", true));
    for (String name : unreadValues.keySet()) {
      if (name.startsWith("client.")) {
        throw new IllegalArgumentException("Unknown setting " + name);
      }
      if (name.startsWith("tls.") && settings.caFile() == null) {
        throw new IllegalArgumentException("Setting " + name + " requires tls.ca_file");
      }
    }
    return settings;
  }

  private List<String> readBootstrap() {
    Object value = unreadValues.remove("bootstrap");
    Stream<?> entries = value instanceof List<?> list ? list.stream() : Stream.ofNullable(value);
    List<String> addresses =
        entries
            .flatMap(entry -> Arrays.stream(String.valueOf(entry).split(",")))
            .map(String::strip)
            .filter(address -> !address.isEmpty())
            .distinct()
            .toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          "Setting bootstrap is missing: expected the HOST:PORT of at least one server");
    }
    addresses.forEach(Addresses::parseAddress);
    return addresses;
  }

  private @Nullable Path readPath(String name) {
    Object value = unreadValues.remove(name);
    return value == null ? null : baseDirectory.resolve(value.toString());
  }

  private boolean readBoolean(String name, boolean defaultValue) {
    Object value = unreadValues.remove(name);
    if (value == null) {
      return defaultValue;
    }
    return switch (value.toString()) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError(name, value, "true or false");
    };
  }

  private <T extends Comparable<T>> T readNumber(
      String name, Function<String, T> parser, T defaultValue, T min, T max) {
    Object value = unreadValues.remove(name);
    if (value == null) {
      return defaultValue;
    }
    String expected = "a number from " + min + " to " + max;
    try {
      T number = parser.apply(value.toString());
      if (number.compareTo(min) < 0 || number.compareTo(max) > 0) {
        throw createError(name, value, expected);
      }
      return number;
    } catch (NumberFormatException e) {
      throw createError(name, value, expected);
    }
  }

  private Duration readDuration(String name, Duration defaultValue) {
    Object value = unreadValues.remove(name);
    if (value == null) {
      return defaultValue;
    }
    Duration duration = value instanceof Duration given ? given : parseDuration(name, value);
    if (duration.isNegative() || duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw createError(name, value, "a positive duration of at most 24 hours");
    }
    return duration;
  }

  private static Duration parseDuration(String name, Object value) {
    try {
      return Durations.parse(value.toString());
    } catch (IllegalArgumentException e) {
      throw createError(name, value, "a duration such as 500us, 20ms or 1s");
    }
  }

  private static IllegalArgumentException createError(String name, Object value, String expected) {
    return new IllegalArgumentException(
        "Invalid " + name + " '" + value + "': expected " + expected);
  }
}

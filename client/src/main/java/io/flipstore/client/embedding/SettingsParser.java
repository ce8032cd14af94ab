package io.flipstore.client.embedding;

import static io.flipstore.client.embedding.ClientSettings.MAX_DURATION;

import io.flipstore.protocol.Durations;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.settings.SettingSyntax;
import io.flipstore.protocol.settings.SettingTree;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names, defaults and valid ranges of the {@link ClientSettings}. */
final class SettingsParser {
  private static final Duration DEFAULT_MIN_HEDGE_DELAY = Duration.ofNanos(500_000);
  private static final Duration DEFAULT_MAX_HEDGE_DELAY = Duration.ofSeconds(1);
  private static final SettingSyntax SYNTAX = new SettingSyntax();

  private final SettingTree tree;
  private final List<String> clientKeys = new ArrayList<>();

  private SettingsParser(SettingTree document, Map<String, ?> overrides) {
    SettingTree merged = nestDottedNames(nestDottedNames(document, "tls"), "client");
    for (Map.Entry<String, ?> override : overrides.entrySet()) {
      merged = merged.withValue(override.getKey(), override.getValue());
    }
    tree = merged;
  }

  static ClientSettings parseFile(@Nullable Path file, Map<String, ?> overrides) {
    if (file == null) {
      return parseValues(overrides);
    }
    try {
      return new SettingsParser(SettingTree.readFile(file, SYNTAX), overrides).readSettings();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read configuration file " + file + ": " + e, e);
    }
  }

  static ClientSettings parseValues(Map<String, ?> values) {
    return new SettingsParser(SettingTree.wrapMapping(values, SYNTAX), Map.of()).readSettings();
  }

  /** Copies top-level keys such as {@code tls.ca_file} into {@code section}, unless it has them. */
  private static SettingTree nestDottedNames(SettingTree document, String section) {
    Map<?, ?> nestedValues = document.getMapping(section);
    String prefix = section + ".";
    SettingTree result = document;
    for (Map.Entry<?, ?> entry : document.getMapping("").entrySet()) {
      String name = String.valueOf(entry.getKey());
      if (name.startsWith(prefix) && !nestedValues.containsKey(name.substring(prefix.length()))) {
        result = result.withValue(name, entry.getValue());
      }
    }
    return result;
  }

  private ClientSettings readSettings() {
    Duration minHedgeDelay = readDuration("min_hedge_delay", DEFAULT_MIN_HEDGE_DELAY);
    Duration maxHedgeDelay = readDuration("max_hedge_delay", DEFAULT_MAX_HEDGE_DELAY);
    if (minHedgeDelay.compareTo(maxHedgeDelay) > 0) {
      throw createRangeError(
          "min_hedge_delay",
          Durations.format(minHedgeDelay),
          "at most max_hedge_delay " + Durations.format(maxHedgeDelay));
    }
    ClientSettings settings =
        new ClientSettings(
            readBootstrap(),
            tree.findValue("cluster_id", String.class).orElse(null),
            tree.findValue("zone", String.class).orElse(null),
            tree.findValue("token_file", Path.class).orElse(null),
            tree.findValue("tls.ca_file", Path.class).orElse(null),
            readDuration("timeout", Duration.ofSeconds(1)),
            readDuration("bootstrap_timeout", Duration.ofSeconds(10)),
            minHedgeDelay,
            maxHedgeDelay,
            readNumber("hedge_budget", Double.class, 0.04, 0.0, 1.0),
            readDuration("failover_delay", Duration.ofMillis(20)),
            readDuration("ping_interval", Duration.ofMinutes(1)),
            readNumber("io_threads", Integer.class, 1, 1, 256),
            readNumber("max_pending_lookups", Integer.class, 65_536, 1, 1 << 30),
            readClientValue("warm_up", Boolean.class, true),
            readClientValue("transport", ClientTransport.class, ClientTransport.AUTO),
            readNumber("cache_size", Integer.class, 1024, 0, 1 << 20),
            readSlowLogThreshold());
    tree.checkNames("client", clientKeys);
    Map<?, ?> tls = tree.getMapping("tls");
    for (Object key : tls.keySet()) {
      if (settings.caFile() == null && !"ca_file".equals(key)) {
        throw tree.createError("tls." + key, "requires tls.ca_file");
      }
    }
    return settings;
  }

  /** Zero is valid here, and turns the log off. */
  private Duration readSlowLogThreshold() {
    Duration threshold =
        readClientValue("slow_log_threshold", Duration.class, Duration.ofMillis(50));
    if (threshold.isNegative() || threshold.compareTo(MAX_DURATION) > 0) {
      throw createRangeError(
          "slow_log_threshold",
          tree.getValue("client.slow_log_threshold", String.class),
          "a duration from 0 to 24 hours");
    }
    return threshold;
  }

  private List<String> readBootstrap() {
    List<String> addresses =
        tree.findValue("bootstrap", Object.class).isPresent() ? tree.getBootstrap() : List.of();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          "Setting bootstrap is missing: expected the HOST:PORT of at least one server");
    }
    addresses.forEach(Addresses::parseAddress);
    return addresses;
  }

  private <T> T readClientValue(String key, Class<T> type, T defaultValue) {
    clientKeys.add(key);
    return tree.findValue("client." + key, type).orElse(defaultValue);
  }

  private <T extends Comparable<T>> T readNumber(
      String key, Class<T> type, T defaultValue, T min, T max) {
    T number = readClientValue(key, type, defaultValue);
    if (number.compareTo(min) < 0 || number.compareTo(max) > 0) {
      throw createRangeError(key, number, "a number from " + min + " to " + max);
    }
    return number;
  }

  private Duration readDuration(String key, Duration defaultValue) {
    Duration duration = readClientValue(key, Duration.class, defaultValue);
    if (duration.isNegative() || duration.isZero() || duration.compareTo(MAX_DURATION) > 0) {
      throw createRangeError(
          key,
          tree.getValue("client." + key, String.class),
          "a positive duration of at most 24 hours");
    }
    return duration;
  }

  private RuntimeException createRangeError(String key, Object value, String expected) {
    return tree.createError("client." + key, "'" + value + "' is not " + expected);
  }
}

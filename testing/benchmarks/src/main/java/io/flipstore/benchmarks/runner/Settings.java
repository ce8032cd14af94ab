package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;

/** The settings of a scenario. {@code scenarios/defaults.properties} describes each. Immutable. */
record Settings(Map<String, String> values) {
  private static final String SUFFIX = ".properties";

  /** Reads {@code scenario}, which is a name in {@code directory} or the path of a file. */
  static Settings readScenario(Path directory, String scenario) throws IOException {
    Path file =
        scenario.endsWith(SUFFIX) ? Path.of(scenario) : directory.resolve(scenario + SUFFIX);
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("Unknown scenario '" + scenario + "'");
    }
    Properties properties = new Properties();
    properties.load(new StringReader(Files.readString(file)));
    Map<String, String> values = new TreeMap<>();
    properties.forEach((name, value) -> values.put((String) name, ((String) value).strip()));
    if (scenario.equals("defaults")) {
      return new Settings(values);
    }
    Settings settings =
        readScenario(directory, Objects.requireNonNullElse(values.remove("include"), "defaults"));
    for (Map.Entry<String, String> entry : values.entrySet()) {
      settings = settings.withValue(entry.getKey(), entry.getValue());
    }
    return settings;
  }

  static List<String> splitWords(String text) {
    return Arrays.stream(text.split("\\s+")).filter(word -> !word.isEmpty()).toList();
  }

  /** Splits {@code words} at each "--". */
  static List<List<String>> splitGroups(List<String> words) {
    List<List<String>> groups = new ArrayList<>();
    groups.add(new ArrayList<>());
    for (String word : words) {
      if (word.equals("--")) {
        groups.add(new ArrayList<>());
      } else {
        groups.getLast().add(word);
      }
    }
    return groups;
  }

  /**
   * Applies assignments of the form {@code NAME=VALUE}, or {@code NAME+=VALUE} to extend a list.
   */
  Settings withOverrides(List<String> assignments) {
    Settings settings = this;
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException(
            "Invalid setting '" + assignment + "': expected NAME=VALUE");
      }
      String name = parts[0].replaceFirst("\\+$", "");
      settings =
          settings.withValue(
              name,
              name.equals(parts[0]) ? parts[1] : (settings.getText(name) + " " + parts[1]).strip());
    }
    return settings;
  }

  /** A setting whose present value is an integer or a boolean accepts only another one. */
  Settings withValue(String name, Object value) {
    for (String pattern : List.of("[0-9]+", "true|false")) {
      if (!name.equals("cache_size")
          && getText(name).matches(pattern)
          && !value.toString().matches(pattern)) {
        throw new IllegalArgumentException(
            "Invalid %s '%s': expected %s".formatted(name, value, pattern));
      }
    }
    Map<String, String> copy = new TreeMap<>(values);
    copy.put(name, value.toString());
    return new Settings(copy);
  }

  String getText(String name) {
    String value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "Unknown setting '" + name + "'; see scenarios/defaults.properties");
    }
    return value;
  }

  boolean hasValue(String name) {
    return !getText(name).isEmpty();
  }

  int getInt(String name) {
    return Integer.parseInt(getText(name));
  }

  boolean isEnabled(String name) {
    return Boolean.parseBoolean(getText(name));
  }

  List<String> getList(String name) {
    return splitWords(getText(name));
  }
}

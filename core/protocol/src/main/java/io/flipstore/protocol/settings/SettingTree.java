package io.flipstore.protocol.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a client or service, as nested maps, lists and scalars. Immutable.
 *
 * <p>Names are dotted paths such as {@code tls.ca_file}, and the empty name is the root. A null
 * value is the same as an absent one. Paths are relative to the file, or to the working directory
 * if there is no file. A missing or invalid setting throws {@link SettingSyntax#createError}.
 */
public final class SettingTree {
  private final Map<?, ?> root;
  private final SettingBinder binder;

  private SettingTree(Map<?, ?> root, SettingBinder binder) {
    this.root = root;
    this.binder = binder;
  }

  /** Wraps {@code root}, which the caller must not modify afterwards. */
  public static SettingTree wrapMapping(Map<?, ?> root, SettingSyntax syntax) {
    return new SettingTree(root, new SettingBinder(syntax, null));
  }

  public static SettingTree readFile(Path file, SettingSyntax syntax) throws IOException {
    Object document;
    try {
      document = YamlParser.parseDocument(Files.readString(file)).orElse(null);
    } catch (IllegalArgumentException e) {
      throw syntax.createError(file + " has " + e.getMessage(), e);
    }
    if (!(document instanceof Map<?, ?> root)) {
      throw syntax.createError(file + " is not a YAML mapping", null);
    }
    return new SettingTree(root, new SettingBinder(syntax, file.toAbsolutePath()));
  }

  /** Returns a copy in which {@code name} is {@code value}, or is removed if that is null. */
  public SettingTree withValue(String name, @Nullable Object value) {
    return new SettingTree(copyWithValue(root, name, value), binder);
  }

  /** Returns the unbound nodes of section {@code name}, which is empty if it is absent. */
  public Map<?, ?> getMapping(String name) {
    return Collections.unmodifiableMap(
        binder.requireMapping(findNode(name).orElse(Map.of()), name));
  }

  /** Rejects a setting of section {@code name} that is not among {@code expectedKeys}. */
  public void checkNames(String name, Collection<String> expectedKeys) {
    binder.checkNames(getMapping(name).keySet(), name.isEmpty() ? "" : name + ".", expectedKeys);
  }

  /** Returns {@code defaults} with the settings of section {@code name} applied. */
  @SuppressWarnings("unchecked") // Records are final, so the runtime class is T.
  public <T extends Record> T getSection(String name, T defaults) {
    return findNode(name)
        .map(node -> (T) binder.bindRecord(node, defaults.getClass(), defaults, name))
        .orElse(defaults);
  }

  public <T> Optional<T> findValue(String name, Class<T> type) {
    return findNode(name).map(node -> type.cast(binder.bindNode(node, type, name)));
  }

  public <T> T getValue(String name, Class<T> type) {
    return findValue(name, type).orElseThrow(() -> binder.createMissingError(name));
  }

  /** Returns the distinct addresses of {@code bootstrap}, whose entries are split at commas. */
  public List<String> getBootstrap() {
    return Arrays.stream(getValue("bootstrap", String[].class))
        .flatMap(entry -> Arrays.stream(entry.split(",")))
        .map(String::strip)
        .filter(address -> !address.isEmpty())
        .distinct()
        .toList();
  }

  /** Creates the exception for a setting that has the right type but an invalid value. */
  public RuntimeException createError(String name, String reason) {
    return binder.createError(name, reason, null);
  }

  private Optional<Object> findNode(String name) {
    Object node = root;
    if (!name.isEmpty()) {
      for (String key : name.split("\\.", -1)) {
        node = node instanceof Map<?, ?> mapping ? mapping.get(key) : null;
      }
    }
    return Optional.ofNullable(node);
  }

  private static Map<?, ?> copyWithValue(
      @Nullable Object node, String name, @Nullable Object value) {
    Map<Object, Object> copy = new LinkedHashMap<>();
    if (node instanceof Map<?, ?> mapping) {
      copy.putAll(mapping);
    }
    String[] keys = name.split("\\.", 2);
    copy.compute(
        keys[0], (key, child) -> keys.length == 1 ? value : copyWithValue(child, keys[1], value));
    return copy;
  }
}

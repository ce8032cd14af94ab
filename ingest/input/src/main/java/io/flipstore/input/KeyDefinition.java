package io.flipstore.input;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a key, as the user names them.
 *
 * @param names each is a column, or a path such as {@code column.member}
 * @param separator joins the parts
 */
public record KeyDefinition(List<String> names, String separator) implements Serializable {
  public static final String DEFAULT_SEPARATOR = ":";

  public KeyDefinition {
    names = List.copyOf(names);
    if (names.isEmpty()) {
      throw new IllegalArgumentException("--key-separator needs --key");
    }
    if (separator.isEmpty()) {
      throw new IllegalArgumentException(
          "--key-separator must not be empty, because different parts could then form one key");
    }
  }

  public static KeyDefinition ofColumn(String name) {
    return new KeyDefinition(List.of(name), DEFAULT_SEPARATOR);
  }

  /** Returns null if neither {@code --key} nor {@code --key-separator} was given. */
  public static @Nullable KeyDefinition fromOptions(
      List<String> names, @Nullable String separator) {
    return names.isEmpty() && separator == null
        ? null
        : new KeyDefinition(
            names, separator == null ? DEFAULT_SEPARATOR : parseSeparator(separator));
  }

  private static String parseSeparator(String text) {
    String separator = CharacterEscapes.decodeEscape(text);
    if (!separator.equals(text) && separator.charAt(0) > Byte.MAX_VALUE) {
      throw new IllegalArgumentException(
          "Invalid --key-separator '" + text + "': expected text, \\t, or \\x00 to \\x7f");
    }
    return separator;
  }

  /**
   * Returns a manifest's {@code key_column}: the only name, or a JSON array such as {@code
   * ["country",":","id"]}. A publish compares that text, so it also refuses another order or
   * separator.
   */
  public String formatKeyColumn() {
    if (names.size() == 1) {
      return names.get(0);
    }
    ArrayNode elements = JsonNodeFactory.instance.arrayNode().add(names.get(0));
    names.stream().skip(1).forEach(name -> elements.add(separator).add(name));
    return elements.toString();
  }

  /** The inverse of {@link #formatKeyColumn}. */
  public static KeyDefinition parseKeyColumn(String text) {
    JsonNode elements;
    try {
      elements = new ObjectMapper().readTree(text);
    } catch (JacksonException e) {
      return ofColumn(text);
    }
    if (!elements.isArray() || elements.path(1).asText().isEmpty()) {
      return ofColumn(text);
    }
    List<String> names = new ArrayList<>();
    for (int index = 0; index < elements.size(); index += 2) {
      names.add(elements.get(index).asText());
    }
    KeyDefinition key = new KeyDefinition(names, elements.get(1).asText());
    return key.formatKeyColumn().equals(text) ? key : ofColumn(text);
  }
}

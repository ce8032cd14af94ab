package io.flipstore.input.row;

import io.flipstore.input.KeyDefinition;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link KeyDefinition} whose names are split into columns and their members. */
public record KeySelection(KeyDefinition definition, List<Part> parts) implements Serializable {
  /** {@code memberPath} is the rest of the name after the column and a dot, if there is one. */
  public record Part(String column, @Nullable String memberPath) implements Serializable {}

  /** A dot separates a member only if no column has the longer name. */
  public static KeySelection resolveNames(KeyDefinition definition, Header header) {
    return new KeySelection(
        definition, definition.names().stream().map(name -> resolveName(name, header)).toList());
  }

  private static Part resolveName(String name, Header header) {
    for (int end = name.length(); end > 0; end = name.lastIndexOf('.', end - 1)) {
      if (header.hasColumn(name.substring(0, end))) {
        return new Part(
            name.substring(0, end), end == name.length() ? null : name.substring(end + 1));
      }
    }
    return new Part(name, null);
  }

  /** Returns the column of each part. */
  public List<String> getColumns() {
    return parts.stream().map(Part::column).toList();
  }
}

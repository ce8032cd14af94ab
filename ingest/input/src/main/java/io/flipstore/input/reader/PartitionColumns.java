package io.flipstore.input.reader;

import static io.flipstore.input.directory.PartitionPath.DUCKDB_NULL_TEXT;
import static io.flipstore.input.directory.PartitionPath.NULL_TEXT;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.directory.PartitionTypes;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The columns that Hive-style {@code name=value} directories define. As in Spark, these are the
 * directories below an input. One in the input's own path is a column only if the user names it.
 * Thread-safe after {@link #resolveTypes}.
 */
final class PartitionColumns implements Serializable {
  private static final long serialVersionUID = 1L;

  /** One column's value in all rows of a file: a string, a long or null. */
  record Constant(String name, ColumnType type, @Nullable Object value) {}

  private final Map<InputFile, Map<String, String>> textsByFile = new HashMap<>();
  private final @Nullable List<String> nullTexts;
  private Set<String> stringColumns = Set.of();

  PartitionColumns(
      Map<? extends InputFile, String> relativePaths,
      InputSettings settings,
      @Nullable List<String> nullTexts) {
    this.nullTexts = nullTexts;
    relativePaths.forEach((file, relativePath) -> {
      Map<String, String> texts = PartitionPath.parsePath(file.name());
      texts
          .keySet()
          .removeIf(
              name -> settings.getRequestedNames().stream().noneMatch(name::equalsIgnoreCase));
      texts.putAll(PartitionPath.parsePath(relativePath));
      if (nullTexts != null && nullTexts.contains(DUCKDB_NULL_TEXT)) {
        texts.replaceAll((name, text) -> text.equals(DUCKDB_NULL_TEXT) ? NULL_TEXT : text);
      }
      textsByFile.put(file, texts);
    });
  }

  /** Copies the columns of only {@code files}. */
  PartitionColumns(PartitionColumns source, List<InputFile> files) {
    nullTexts = source.nullTexts;
    stringColumns = source.stringColumns;
    files.forEach(file -> textsByFile.put(file, source.textsByFile.getOrDefault(file, Map.of())));
  }

  void resolveTypes(ColumnSelection selection, LiveManifestLookup liveManifest) throws IOException {
    stringColumns =
        PartitionTypes.findStringColumns(
            textsByFile.values(), selection.key().getColumns(), liveManifest);
  }

  /** Fails if {@code constant}, a selected column of {@code file}, may be null or text. */
  void checkUnambiguous(InputFile file, Constant constant) throws InputException {
    if (constant.value() instanceof String text
        && PartitionPath.isAmbiguousNull(file.name(), text)
        && (nullTexts == null || !nullTexts.isEmpty())) {
      throw new InputException(
          file.name()
              + ": the directory of column "
              + Header.quoteName(constant.name())
              + " is NULL; pass --null NULL if that means null, as from DuckDB, or --no-null if it is text");
    }
  }

  /**
   * Returns the columns of the directories of {@code file}, except those that {@code header} has.
   */
  List<Constant> getConstants(InputFile file, Header header) {
    return textsByFile.getOrDefault(file, Map.of()).entrySet().stream()
        .filter(entry -> !header.hasColumn(entry.getKey()))
        .map(entry -> createConstant(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Appends the columns of {@link #getConstants} to {@code header}. */
  Header extendHeader(InputFile file, Header header) {
    return header.withColumns(List.copyOf(textsByFile.getOrDefault(file, Map.of()).keySet()));
  }

  private Constant createConstant(String name, String text) {
    if (text.equals(NULL_TEXT)) {
      return new Constant(name, ColumnType.UNKNOWN, null);
    }
    return stringColumns.contains(name)
        ? new Constant(name, PartitionTypes.STRING, text)
        : new Constant(name, PartitionTypes.INTEGER, Long.valueOf(text));
  }
}

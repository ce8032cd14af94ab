package io.flipstore.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The columns that Hive-style {@code name=value} directories define. As in Spark, these are the
 * directories below an input. One in the input's own path is a column only if the user names it.
 * Immutable.
 */
final class PartitionColumns {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern DIRECTORY = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");
  private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");
  private static final Pattern CANONICAL_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");

  /** One column's value in all rows of a file: a string, a long or null. */
  record Constant(String name, ColumnType type, @Nullable Object value) {}

  private final Map<InputFile, Map<String, String>> textsByFile = new HashMap<>();
  private final Set<String> stringColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  PartitionColumns(Map<InputFile, String> relativePaths, InputSettings settings) {
    relativePaths.forEach((file, relativePath) -> {
      Map<String, String> texts = parsePath(file.name());
      texts
          .keySet()
          .removeIf(name ->
              !name.equalsIgnoreCase(settings.keyColumn())
                  && settings.valueColumns().stream().noneMatch(name::equalsIgnoreCase));
      texts.putAll(parsePath(relativePath));
      textsByFile.put(file, texts);
      texts.forEach((name, text) -> {
        if (!text.equals(NULL_VALUE) && !CANONICAL_INTEGER.matcher(text).matches()) {
          stringColumns.add(name);
        }
      });
    });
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
    return header.withColumns(getConstants(file, header).stream().map(Constant::name).toList());
  }

  private Constant createConstant(String name, String text) {
    if (text.equals(NULL_VALUE)) {
      return new Constant(name, ColumnType.UNKNOWN, null);
    }
    return stringColumns.contains(name)
        ? new Constant(name, ColumnType.ofInferred(ColumnType.Kind.STRING), text)
        : new Constant(name, ColumnType.ofInferred(ColumnType.Kind.INTEGER), Long.valueOf(text));
  }

  private static Map<String, String> parsePath(String path) {
    Map<String, String> texts = new LinkedHashMap<>();
    DIRECTORY
        .matcher(path)
        .results()
        .forEach(match -> texts.put(decodeEscapes(match.group(1)), decodeEscapes(match.group(2))));
    return texts;
  }

  /** Unlike in a URL, a plus sign and a percent sign without two digits are literal. */
  private static String decodeEscapes(String text) {
    return PERCENT_ESCAPES
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(URLDecoder.decode(match.group(), UTF_8)));
  }
}

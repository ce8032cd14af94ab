package io.flipstore.input.directory;

import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides whether the column of a {@code name=value} directory is an integer or a string. */
public final class PartitionTypes {
  public static final ColumnType STRING = ColumnType.ofInferred(ColumnType.Kind.STRING);
  public static final ColumnType INTEGER = ColumnType.ofInferred(ColumnType.Kind.INTEGER);

  private static final Pattern CANONICAL_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");
  // A month, day or hour. A longer number with leading zeros is a code, such as a postal code.
  private static final Pattern PADDED_DIGIT = Pattern.compile("0\\d");

  private PartitionTypes() {}

  /**
   * Returns the case-insensitive names of the string columns. Digits fit both types, so a value
   * column keeps the type that it has in the live version: {@code month=10} follows {@code
   * month=09}.
   *
   * @param fileTexts the result of {@link PartitionPath#parsePath} for each file
   */
  public static Set<String> findStringColumns(
      Collection<Map<String, String>> fileTexts,
      List<String> keyColumns,
      LiveManifestLookup liveManifest)
      throws IOException {
    Map<String, String> liveTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (!fileTexts.stream().allMatch(Map::isEmpty)) {
      liveManifest.findManifest().stream()
          .flatMap(manifest -> manifest.statistics().values().stream())
          .forEach(column -> liveTypes.put(column.name(), column.type()));
      keyColumns.forEach(liveTypes::remove);
    }
    Set<String> stringColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Map<String, String> texts : fileTexts) {
      texts.forEach((name, text) -> {
        if (!text.equals(PartitionPath.NULL_TEXT) && !isInteger(text, liveTypes.get(name))) {
          stringColumns.add(name);
        }
      });
    }
    return stringColumns;
  }

  private static boolean isInteger(String text, @Nullable String liveType) {
    return PADDED_DIGIT.matcher(text).matches()
        ? INTEGER.toString().equals(liveType)
        : CANONICAL_INTEGER.matcher(text).matches() && !STRING.toString().equals(liveType);
  }
}

package io.flipstore.input.row;

import io.flipstore.input.InputException;
import io.flipstore.protocol.PrintableText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The column names of one file or DataFrame. A name matches exactly or, failing that, without
 * regard to case.
 */
public final class Header {
  public static final int MAX_COLUMN_COUNT = 16_384;
  private static final int MAX_NAMES_IN_MESSAGE = 30;
  private static final int MAX_NAME_LENGTH_IN_MESSAGE = 60;

  private final String sourceName;
  private final List<String> columnNames;
  private final String hint;
  private final Map<String, List<Integer>> indexesByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** {@code hint} is appended to the message about a missing column. */
  public Header(String sourceName, List<String> columnNames, String hint) {
    this.sourceName = sourceName;
    this.columnNames = List.copyOf(columnNames);
    this.hint = hint;
    for (int index = 0; index < columnNames.size(); index++) {
      indexesByName.computeIfAbsent(columnNames.get(index), unused -> new ArrayList<>()).add(index);
    }
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  public boolean hasColumn(String name) {
    return indexesByName.containsKey(name);
  }

  /** Appends those of {@code names} that are missing. */
  public Header withColumns(List<String> names) {
    return new Header(
        sourceName,
        Stream.concat(columnNames.stream(), names.stream().filter(name -> !hasColumn(name)))
            .toList(),
        hint);
  }

  public int getColumnIndex(String name) throws InputException {
    List<Integer> candidates = indexesByName.getOrDefault(name, List.of());
    List<Integer> exactMatches =
        candidates.stream().filter(index -> name.equals(columnNames.get(index))).toList();
    List<Integer> matches = exactMatches.isEmpty() ? candidates : exactMatches;
    if (matches.size() == 1) {
      return matches.get(0);
    }
    throw createColumnError(
        "column "
            + quoteName(name)
            + (matches.isEmpty() ? " is missing" : " appears " + matches.size() + " times"));
  }

  /** Returns an error that also lists the columns. */
  InputException createColumnError(String problem) {
    return createError(
        problem
            + ". The columns are "
            + columnNames.stream()
                .limit(MAX_NAMES_IN_MESSAGE)
                .map(Header::quoteName)
                .collect(Collectors.joining(", "))
            + (columnNames.size() > MAX_NAMES_IN_MESSAGE ? " and others" : "")
            + hint);
  }

  public InputException createError(String problem) {
    return new InputException(sourceName + ": " + problem);
  }

  /** Shortens a name from a file and escapes its control characters, for use in a message. */
  public static String quoteName(String name) {
    String shortName =
        name.length() > MAX_NAME_LENGTH_IN_MESSAGE
            ? name.substring(0, MAX_NAME_LENGTH_IN_MESSAGE) + "..."
            : name;
    return "'" + PrintableText.escapeControls(shortName.replace("\t", "\\t")) + "'";
  }
}

package io.flipstore.input.row;

import io.flipstore.input.InputException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The column names of one file or DataFrame. A name matches exactly or, failing that, without
 * regard to case.
 *
 * @param hint appended to the message about a missing column
 */
public record Header(String sourceName, List<String> columnNames, String hint) {
  private static final int MAX_NAMES_IN_MESSAGE = 30;
  private static final int MAX_NAME_LENGTH_IN_MESSAGE = 60;

  public boolean hasColumn(String name) {
    return columnNames.stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Adds those of {@code names} that are missing. */
  public Header withColumns(List<String> names) {
    return new Header(
        sourceName,
        Stream.concat(columnNames.stream(), names.stream().filter(name -> !hasColumn(name)))
            .toList(),
        hint);
  }

  int getColumnIndex(String name) throws InputException {
    boolean hasExactMatch = columnNames.contains(name);
    int[] matches =
        IntStream.range(0, columnNames.size())
            .filter(index ->
                hasExactMatch
                    ? name.equals(columnNames.get(index))
                    : name.equalsIgnoreCase(columnNames.get(index)))
            .toArray();
    if (matches.length == 1) {
      return matches[0];
    }
    throw createError(
        "column "
            + quoteName(name)
            + (matches.length == 0 ? " is missing" : " appears " + matches.length + " times")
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

  /** Shortens a name from a file and removes its control characters, for use in a message. */
  public static String quoteName(String name) {
    String shortName =
        name.length() > MAX_NAME_LENGTH_IN_MESSAGE
            ? name.substring(0, MAX_NAME_LENGTH_IN_MESSAGE) + "..."
            : name;
    return "'" + shortName.replace("\t", "\\t").replaceAll("\\p{Cc}", "?") + "'";
  }
}

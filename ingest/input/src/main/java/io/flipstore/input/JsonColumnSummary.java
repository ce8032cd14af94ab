package io.flipstore.input;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The columns of one JSON file that Spark's parser may drop or change. */
public final class JsonColumnSummary implements Serializable {
  private static final long serialVersionUID = 1L;

  private final String fileName;
  private final Set<String> emptyObjectColumns = new TreeSet<>();
  private final Set<String> surrogateColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  public JsonColumnSummary(String fileName) {
    this.fileName = fileName;
  }

  /** Fails if a column of empty objects is missing from {@code header}, Spark's columns. */
  public void checkNoneDropped(Header header) throws InputException {
    for (String name : emptyObjectColumns) {
      if (!header.hasColumn(name) && !ColumnSelection.isMetadataColumn(name)) {
        throw createError(
            name,
            "only empty objects, so Spark's parser would drop it; list the value columns with --value, or omit the options that select that parser");
      }
    }
  }

  /** Fails if Spark would store a question mark for a character of a selected column. */
  public void checkStrings(ColumnSelection selection) throws InputException {
    List<String> names =
        Stream.concat(Stream.of(selection.keyColumn()), selection.valueColumns().stream()).toList();
    for (String name : names) {
      if (surrogateColumns.contains(name)) {
        throw createError(name, "a string with an unpaired surrogate, which UTF-8 cannot encode");
      }
    }
  }

  /** Reads the row, or array of rows, that starts at the current token of {@code parser}. */
  void addRows(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      addRow(parser);
      return;
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      addRow(parser);
    }
  }

  private void addRow(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return;
    }
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      addValue(parser, name);
    }
  }

  private void addValue(JsonParser parser, String columnName) throws IOException {
    int depth = 0;
    do {
      boolean followsObjectStart = parser.currentToken() == JsonToken.START_OBJECT;
      JsonToken token = parser.nextToken();
      if (token == JsonToken.VALUE_STRING && hasUnpairedSurrogate(parser.getText())) {
        surrogateColumns.add(columnName);
      } else if (token == JsonToken.END_OBJECT && followsObjectStart) {
        emptyObjectColumns.add(columnName);
      }
      depth += token.isStructStart() ? 1 : 0;
      depth -= token.isStructEnd() ? 1 : 0;
    } while (depth > 0);
  }

  private static boolean hasUnpairedSurrogate(String text) {
    return text.codePoints()
        .anyMatch(point -> point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE);
  }

  private InputException createError(String columnName, String problem) {
    return new InputException(
        fileName + ": column " + Header.quoteName(columnName) + " has " + problem);
  }
}

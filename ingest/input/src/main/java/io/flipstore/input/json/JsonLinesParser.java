package io.flipstore.input.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import io.flipstore.input.text.Lines;
import io.flipstore.input.text.TextSplit;
import io.flipstore.input.text.TextSplitter;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the lines of one split. One Jackson parser serves all lines up to a malformed one. */
final class JsonLinesParser {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Field.MAX_NESTING_DEPTH + 1)
                  .maxStringLength(TextSplitter.MAX_RECORD_BYTES)
                  .build())
          .build();

  private final TextSplit split;
  private final byte[] text;
  private final RowOutput output;
  private final RowEncoder encoder;
  private final ColumnMapping mapping;
  private final Map<String, Integer> columnsByName = new HashMap<>();

  /** The value columns whose letter case in this file is unknown. */
  private final Map<String, Integer> lateColumnsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final int headerColumnCount;
  private final ConcurrentMap<Integer, String> lateNamesByColumn;
  private final JsonValueReader[] valueReaders;
  private final long[] lastLineByColumn;
  private int parserStart;

  /**
   * @param headerColumnCount the number of columns that occur in the first lines of the file
   * @param lateNamesByColumn the first name of each other column, shared by the splits of the file
   */
  JsonLinesParser(
      TextSplit split,
      RowOutput output,
      int headerColumnCount,
      ConcurrentMap<Integer, String> lateNamesByColumn) {
    this.headerColumnCount = headerColumnCount;
    this.lateNamesByColumn = lateNamesByColumn;
    this.split = split;
    this.output = output;
    text = split.text();
    encoder = output.encoder();
    mapping = encoder.getMapping();
    mapping.columnNames().forEach(name -> columnsByName.put(name, columnsByName.size()));
    for (int column : mapping.valueIndexes()) {
      if (column >= headerColumnCount && encoder.isSelected(column)) {
        lateColumnsByName.putIfAbsent(mapping.columnNames().get(column), column);
      }
    }
    valueReaders =
        Stream.generate(JsonValueReader::new)
            .limit(columnsByName.size())
            .toArray(JsonValueReader[]::new);
    lastLineByColumn = new long[columnsByName.size()];
  }

  private static void checkMemberCount(int memberCount) throws StreamConstraintsException {
    if (memberCount > Header.MAX_COLUMN_COUNT) {
      throw new StreamConstraintsException(
          "the row exceeds the limit of " + Header.MAX_COLUMN_COUNT + " members");
    }
  }

  /**
   * Returns the member names of the object in the range, or none if it is malformed.
   *
   * @throws StreamConstraintsException if the object exceeds a limit
   */
  static List<String> parseMemberNames(byte[] text, int start, int end) throws IOException {
    List<String> names = new ArrayList<>();
    try (JsonParser parser = FACTORY.createParser(text, start, end - start)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          names.add(name);
          checkMemberCount(names.size());
          parser.nextToken();
          parser.skipChildren();
        }
      }
      return names;
    } catch (StreamConstraintsException e) {
      throw e;
    } catch (JsonProcessingException e) {
      return List.of();
    }
  }

  static int skipSpaces(byte[] text, int start, int end) {
    int index = start;
    while (index < end && (text[index] == ' ' || text[index] == '\t')) {
      index++;
    }
    return index;
  }

  void parseLines() throws IOException {
    int start = split.start();
    JsonParser parser = createParser(start);
    for (long line = split.firstLine(); start < split.end(); line++) {
      int end = Lines.findLineBreak(text, start, split.end());
      boolean isBlank = skipSpaces(text, start, end) == end;
      start = Lines.skipLineBreak(text, end, split.end());
      if (isBlank) {
        continue;
      }
      String problem = parseLine(parser, end, line);
      if (problem == null) {
        output.emitRow(line);
      } else {
        output.rejectRow(line, problem);
        parser.close();
        parser = createParser(start);
      }
    }
    parser.close();
  }

  /** Passes each selected column and each type that it had in the split to {@code action}. */
  void forEachType(BiConsumer<Integer, ColumnType> action) {
    for (int column : mapping.getSelectedIndexes()) {
      valueReaders[column]
          .getKinds()
          .forEach(kind -> action.accept(column, ColumnType.ofInferred(kind)));
    }
  }

  private JsonParser createParser(int start) throws IOException {
    parserStart = start;
    return FACTORY.createParser(text, start, split.end() - start);
  }

  /** Fills the encoder's fields, and returns null or why the line is malformed. */
  private @Nullable String parseLine(JsonParser parser, int lineEnd, long line) throws IOException {
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return "expected a JSON object";
      }
      int memberCount = 0;
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        checkMemberCount(++memberCount);
        String problem = parseMember(parser, name, line);
        if (problem != null) {
          return problem;
        }
      }
    } catch (StreamConstraintsException e) {
      return ReadFailures.describeLimit(e);
    } catch (JsonProcessingException e) {
      // Jackson's message quotes the input, which may be a key or a value.
      return e.getOriginalMessage().startsWith("Non-standard token")
          ? "invalid JSON: NaN and Infinity must be written as strings or as null"
          : "invalid JSON";
    } catch (CharacterCodingException e) {
      return "a string has an unpaired surrogate, which UTF-8 cannot encode";
    }
    int objectEnd = parserStart + (int) parser.currentLocation().getByteOffset();
    return skipSpaces(text, objectEnd, lineEnd) == lineEnd
        ? fillMissingColumns(line)
        : "expected exactly one JSON object on the line";
  }

  private @Nullable String parseMember(JsonParser parser, String name, long line)
      throws IOException {
    Integer column = columnsByName.get(name);
    if (column == null) {
      column = lateColumnsByName.get(name);
    }
    parser.nextToken();
    if (column == null || !encoder.isSelected(column)) {
      parser.skipChildren();
      return column == null && mapping.isExhaustive() && !ColumnSelection.isMetadataColumn(name)
          ? ColumnSelection.describeExtraColumn(name)
          : null;
    }
    if (column >= headerColumnCount) {
      String firstName = lateNamesByColumn.computeIfAbsent(column, unused -> name);
      if (!firstName.equals(name)) {
        return "members "
            + Header.quoteName(firstName)
            + " and "
            + Header.quoteName(name)
            + " differ only in letter case; move a row with the selected one to the start of the file";
      }
    }
    if (lastLineByColumn[column] == line) {
      return "column " + Header.quoteName(name) + " appears twice";
    }
    lastLineByColumn[column] = line;
    valueReaders[column].readValue(parser, text, parserStart, encoder.getField(column));
    return null;
  }

  private @Nullable String fillMissingColumns(long line) {
    for (int column = 0; column < lastLineByColumn.length; column++) {
      if (lastLineByColumn[column] != line && encoder.isSelected(column)) {
        if (mapping.keyIndexes().contains(column)) {
          return "column " + Header.quoteName(mapping.columnNames().get(column)) + " is missing";
        }
        encoder.getField(column).setNull();
      }
    }
    return null;
  }
}

package io.flipstore.input.json;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.text.BufferPool;
import io.flipstore.input.text.Lines;
import io.flipstore.input.text.TextDecoder;
import io.flipstore.input.text.TextSplit;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** Reads one JSON object per line. The columns are the members that occur in the first lines. */
public final class JsonLinesDecoder extends TextDecoder {
  private static final int HEADER_LINE_COUNT = 1_000;

  private final Header header;
  private final Map<Integer, ColumnType> typesByColumn = new ConcurrentHashMap<>();
  private final ConcurrentMap<Integer, String> lateNamesByColumn = new ConcurrentHashMap<>();

  public JsonLinesDecoder(FileContent content, InputSettings settings, BufferPool buffers)
      throws IOException {
    super(content, settings, Lines::findLastLineEnd, buffers);
    header = new Header(getFileName(), readColumnNames(), "");
  }

  @Override
  public Header getHeader() {
    return header;
  }

  /** Writers omit null members, so a column need not occur in the first lines. */
  @Override
  public boolean isHeaderComplete() {
    return false;
  }

  @Override
  public void selectColumns(ColumnMapping mapping) {}

  @Override
  public Optional<ColumnType> findColumnType(int column) {
    return Optional.ofNullable(typesByColumn.get(column));
  }

  @Override
  protected void parseSplit(TextSplit split, RowOutput output) throws IOException {
    JsonLinesParser parser =
        new JsonLinesParser(split, output, header.getColumnNames().size(), lateNamesByColumn);
    parser.parseLines();
    parser.forEachType((column, type) ->
        typesByColumn.merge(
            column,
            type,
            (first, second) ->
                Objects.requireNonNullElse(
                    first.mergeWith(second), ColumnType.ofInferred(ColumnType.Kind.MIXED))));
  }

  private List<String> readColumnNames() throws IOException {
    for (TextSplit split = takeSplit(); split != null; split = takeSplit()) {
      List<String> names = collectMemberNames(split);
      if (!names.isEmpty()) {
        pushBackSplit(split);
        return names;
      }
    }
    return List.of();
  }

  private List<String> collectMemberNames(TextSplit split) throws IOException {
    Set<String> names = new LinkedHashSet<>();
    boolean isBlank = true;
    int start = split.start();
    for (int count = 0;
        start < split.end()
            && names.size() < Header.MAX_COLUMN_COUNT
            && (count < HEADER_LINE_COUNT || names.isEmpty());
        count++) {
      int end = Lines.findLineBreak(split.text(), start, split.end());
      isBlank &= JsonLinesParser.skipSpaces(split.text(), start, end) == end;
      try {
        names.addAll(JsonLinesParser.parseMemberNames(split.text(), start, end));
      } catch (StreamConstraintsException e) {
        throw new InputException(
            getFileName()
                + ":"
                + (split.firstLine() + count)
                + ": "
                + ReadFailures.describeLimit(e),
            e);
      }
      start = Lines.skipLineBreak(split.text(), end, split.end());
    }
    if (names.isEmpty() && !isBlank) {
      throw new InputException(
          getFileName()
              + ":"
              + split.firstLine()
              + ": expected JSON Lines, with one valid, non-empty JSON object on each line. Check --format and --encoding");
    }
    return List.copyOf(names);
  }
}

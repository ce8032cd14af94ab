package io.flipstore.input;

import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads one JSON object per line. The columns are the members that occur in the first lines. */
final class JsonLinesDecoder extends TextDecoder {
  private static final int HEADER_LINE_COUNT = 1_000;

  private final Header header;

  JsonLinesDecoder(FileContent content, InputSettings settings, BufferPool buffers)
      throws IOException {
    super(content, settings, Lines::findLastLineEnd, buffers);
    header = new Header(getFileName(), readColumnNames(), "");
  }

  @Override
  public Header getHeader() {
    return header;
  }

  /** Writers omit null members, so one of several value columns need not occur in every file. */
  @Override
  public ColumnMapping selectColumns(ColumnSelection selection) throws InputException {
    return selection.mapColumns(
        selection.valueColumns().size() > 1
            ? header.withColumns(selection.valueColumns())
            : header);
  }

  @Override
  void parseSplit(TextSplit split, RowOutput output) throws IOException {
    new JsonLinesParser(split, output).parseLines();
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
        start < split.end() && (count < HEADER_LINE_COUNT || names.isEmpty());
        count++) {
      int end = Lines.findLineBreak(split.text(), start, split.end());
      isBlank &= JsonLinesParser.skipSpaces(split.text(), start, end) == end;
      names.addAll(JsonLinesParser.parseMemberNames(split.text(), start, end));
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

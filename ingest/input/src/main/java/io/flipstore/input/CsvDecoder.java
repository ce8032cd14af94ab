package io.flipstore.input;

import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import java.io.IOException;
import java.util.List;

/** Reads CSV and TSV. Every field is text. */
final class CsvDecoder extends TextDecoder {
  private final InputSettings settings;
  private final CsvSyntax syntax;
  private final boolean hasHeaderRow;
  private final Header header;
  private boolean hasTrailingDelimiter;

  CsvDecoder(FileContent content, InputSettings settings, CsvSyntax syntax, BufferPool buffers)
      throws IOException {
    super(content, settings, syntax, buffers);
    this.settings = settings;
    this.syntax = syntax;
    hasHeaderRow = settings.csv().columnNames().isEmpty();
    header =
        hasHeaderRow ? readHeader() : new Header(getFileName(), settings.csv().columnNames(), "");
  }

  @Override
  public Header getHeader() {
    return header;
  }

  @Override
  public ColumnMapping selectColumns(ColumnSelection selection) throws InputException {
    ColumnMapping mapping = selection.mapColumns(header);
    if (hasHeaderRow) {
      CsvHeaderChecks.checkDefaultColumns(header, mapping, settings);
    }
    return mapping;
  }

  @Override
  void parseSplit(TextSplit split, RowOutput output) {
    CsvTokenizer tokenizer = new CsvTokenizer(syntax, split);
    RowEncoder encoder = output.encoder();
    int columnCount = header.columnNames().size();
    int keyIndex = encoder.getMapping().keyIndex();
    while (tokenizer.readRecord()) {
      if (hasTrailingDelimiter && tokenizer.getFieldCount() > columnCount) {
        tokenizer.removeEmptyLastField();
      }
      String problem = tokenizer.getProblem();
      if (problem != null) {
        output.rejectRow(tokenizer.getLine(), problem);
      } else if (tokenizer.getFieldCount() != columnCount) {
        output.rejectRow(
            tokenizer.getLine(), describeFieldCount(columnCount, tokenizer.getFieldCount()));
      } else if (tokenizer.isFieldEmpty(keyIndex)) {
        output.rejectRow(tokenizer.getLine(), "the key is empty, which means null in CSV");
      } else {
        for (int column = 0; column < columnCount; column++) {
          if (encoder.isSelected(column)) {
            tokenizer.copyField(column, encoder.getField(column));
          }
        }
        output.emitRow(tokenizer.getLine());
      }
    }
  }

  private static String describeFieldCount(int expected, int actual) {
    return "expected "
        + expected
        + (expected == 1 ? " field" : " fields")
        + ", found "
        + actual
        + (actual > expected
            ? "; quote fields that contain the delimiter, or pass --skip-lines if a title precedes the header"
            : "");
  }

  private Header readHeader() throws IOException {
    for (TextSplit split = takeSplit(); split != null; split = takeSplit()) {
      CsvTokenizer tokenizer = new CsvTokenizer(syntax, split);
      if (tokenizer.readRecord()) {
        if (tokenizer.getProblem() != null) {
          throw new InputException(
              getFileName()
                  + ":"
                  + tokenizer.getLine()
                  + ": invalid header: "
                  + tokenizer.getProblem()
                  + CsvHeaderChecks.HINT);
        }
        // With only one name before it, the empty field suggests a title above two columns.
        hasTrailingDelimiter = tokenizer.getFieldCount() > 2 && tokenizer.removeEmptyLastField();
        List<String> names = tokenizer.getFieldStrings();
        CsvHeaderChecks.checkDialect(new Header(getFileName(), names, ""), settings.csv(), syntax);
        pushBackSplit(tokenizer.getRemainder());
        return new Header(
            getFileName(), names.stream().map(String::strip).toList(), CsvHeaderChecks.HINT);
      }
    }
    return new Header(getFileName(), List.of(), "");
  }
}

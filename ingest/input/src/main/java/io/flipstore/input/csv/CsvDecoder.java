package io.flipstore.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.decoder.RowOutput;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.text.BufferPool;
import io.flipstore.input.text.TextDecoder;
import io.flipstore.input.text.TextSplit;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads CSV and TSV. Every field is text. */
public final class CsvDecoder extends TextDecoder {
  private final InputSettings settings;
  private final CsvSyntax syntax;
  private final boolean hasHeaderRow;
  private final Header header;
  private final InputFile file;
  private final BufferPool buffers;
  private volatile @Nullable TotalsRow totalsRow;
  private boolean hasTrailingDelimiter;
  private @Nullable RepeatedHeader repeatedHeader;
  private SqlClientLines sqlClientLines;
  private volatile ColumnType columnType = ColumnType.UNKNOWN;

  public CsvDecoder(
      FileContent content, InputSettings settings, CsvSyntax syntax, BufferPool buffers)
      throws IOException {
    super(content, settings, syntax, buffers);
    this.settings = settings;
    this.syntax = syntax;
    this.buffers = buffers;
    file = content.getFile();
    hasHeaderRow = settings.csv().columnNames().isEmpty();
    sqlClientLines = new SqlClientLines(settings.skippedLineCount() + 1L, List.of(), 0);
    if (settings.csv().replacesHeader()) {
      readHeader();
    }
    header =
        hasHeaderRow ? readHeader() : new Header(getFileName(), settings.csv().columnNames(), "");
  }

  @Override
  public Header getHeader() {
    return header;
  }

  @Override
  public void selectColumns(ColumnMapping mapping) throws InputException {
    if (hasHeaderRow) {
      CsvHeaderChecks.checkDefaultColumns(header, mapping, settings);
    }
    int columnCount = header.getColumnNames().size();
    int keyIndex = mapping.keyIndexes().get(0);
    if (repeatedHeader != null && keyIndex < columnCount) {
      totalsRow = new TotalsRow(columnCount, keyIndex, syntax);
    }
    // Only a JSON value distinguishes a string from a number with the same text.
    if (mapping.valueIndexes().size() > 1) {
      columnType = ColumnType.ofInferred(ColumnType.Kind.STRING);
    }
  }

  @Override
  public Optional<ColumnType> findColumnType(int column) {
    return Optional.of(columnType);
  }

  @Override
  protected void parseSplit(TextSplit split, RowOutput output) throws InputException {
    CsvTokenizer tokenizer = new CsvTokenizer(syntax, split);

    int columnCount = header.getColumnNames().size();
    int keyIndex = output.encoder().getMapping().keyIndexes().get(0);
    CsvRowParser parser =
        new CsvRowParser(settings.csv(), syntax, tokenizer, output.encoder(), columnCount);
    TotalsRow totals = totalsRow;
    long lastLine = 0;
    int lastKeyStart = 0;
    int lastKeyLength = 0;
    while (tokenizer.readRecord()) {
      if (hasTrailingDelimiter && tokenizer.getFieldCount() > columnCount) {
        tokenizer.removeEmptyLastField();
      }
      if (!hasHeaderRow && tokenizer.getLine() == settings.skippedLineCount() + 1L) {
        CsvHeaderChecks.checkNotHeader(header, tokenizer.getFieldStrings());
      }
      String problem =
          repeatedHeader != null && repeatedHeader.matchesRow(tokenizer, keyIndex)
              ? RepeatedHeader.PROBLEM
              : sqlClientLines.findProblem(tokenizer);
      if (problem == null) {
        problem = parser.parseRow();
      }
      if (problem == null) {
        output.emitRow(tokenizer.getLine());
        if (totals != null) {
          lastKeyStart = tokenizer.getFieldStart(keyIndex);
          lastKeyLength = tokenizer.getFieldLength(keyIndex);
          if (lastLine == 0) {
            totals.addKey(
                tokenizer.getLine(), new String(split.text(), lastKeyStart, lastKeyLength, UTF_8));
          }
          lastLine = tokenizer.getLine();
        }
      } else {
        output.rejectRow(tokenizer.getLine(), problem);
      }
    }
    if (totals != null && lastLine > 0) {
      totals.addKey(lastLine, new String(split.text(), lastKeyStart, lastKeyLength, UTF_8));
    }
  }

  /** Reads the file again if its last row may be one of sums. */
  @Override
  public void checkFile(MalformedRows malformedRows) throws IOException {
    TotalsRow totals = totalsRow;
    if (totals == null || !totals.isSuspected()) {
      return;
    }
    try (FileContent content = new FileContent(file)) {
      CsvDecoder decoder = new CsvDecoder(content, settings, syntax, buffers);
      for (TextSplit split = decoder.takeSplit(); split != null; split = decoder.takeSplit()) {
        CsvTokenizer tokenizer = new CsvTokenizer(syntax, split);
        while (tokenizer.readRecord()) {
          if (!totals.addRow(tokenizer.getLine(), tokenizer.getFieldStrings())) {
            return;
          }
        }
        buffers.releaseBuffer(split.text());
      }
    }
    totals
        .findLine()
        .ifPresent(line -> malformedRows.addRow(getFileName() + ":", line, TotalsRow.PROBLEM));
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
        repeatedHeader = settings.csv().allowsHeaderRows() ? null : new RepeatedHeader(tokenizer);
        TextSplit remainder = tokenizer.getRemainder();
        sqlClientLines =
            new SqlClientLines(
                remainder.firstLine(),
                settings.csv().allowsHeaderRows() ? List.of() : names,
                syntax.isTrimming() ? tokenizer.getRecordBytes() : 0);
        pushBackSplit(remainder);
        return new Header(
            getFileName(), names.stream().map(String::strip).toList(), CsvHeaderChecks.HINT);
      }
    }
    return new Header(getFileName(), List.of(), "");
  }
}

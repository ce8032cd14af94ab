package io.flipstore.input.reader;

import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.RowEncoder;
import io.flipstore.input.row.RowStatistics;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The source of each selected column of one file: its decoder, a directory name, or neither. */
final class FileColumns {
  private final FileDecoder decoder;
  private final ColumnMapping mapping;
  private final RowStatistics statistics;
  private final Map<Integer, PartitionColumns.Constant> constantsByColumn = new HashMap<>();

  /**
   * Maps {@code selection} to the columns of {@code file}, and prepares {@code decoder} for them.
   */
  FileColumns(
      InputFile file,
      FileDecoder decoder,
      ColumnSelection selection,
      PartitionColumns partitionColumns)
      throws IOException {
    this.decoder = decoder;
    Header header = partitionColumns.extendHeader(file, decoder.getHeader());
    if (selection.valueRule() == ColumnSelection.ValueRule.REQUESTED
        || !decoder.isHeaderComplete()) {
      header = header.withColumns(selection.valueColumns());
    }
    mapping = selection.mapColumns(header);
    statistics = new RowStatistics(mapping.valueIndexes().size());
    for (PartitionColumns.Constant constant :
        partitionColumns.getConstants(file, decoder.getHeader())) {
      int column = header.getColumnIndex(constant.name());
      if (mapping.getSelectedIndexes().contains(column)) {
        partitionColumns.checkUnambiguous(file, constant);
      }
      constantsByColumn.put(column, constant);
    }
    decoder.selectColumns(mapping);
  }

  /** Returns an encoder for one split. A column that the file lacks stays null. */
  RowEncoder createEncoder() {
    RowEncoder encoder = new RowEncoder(mapping);
    constantsByColumn.forEach((column, constant) -> encoder.setConstant(column, constant.value()));
    return encoder;
  }

  synchronized void addSplitStatistics(RowStatistics splitStatistics) {
    statistics.addStatistics(splitStatistics);
  }

  /** Returns the statistics of the file. Call it after the last split. */
  synchronized RowStatistics getStatistics() {
    return statistics;
  }

  /**
   * Returns the types known so far of the key columns and then the values; empty for an absent
   * column.
   */
  List<Optional<ColumnType>> getTypes() {
    return Stream.concat(mapping.keyIndexes().stream(), mapping.valueIndexes().stream())
        .map(this::findType)
        .toList();
  }

  private Optional<ColumnType> findType(int column) {
    PartitionColumns.Constant constant = constantsByColumn.get(column);
    if (constant != null) {
      return Optional.of(constant.type());
    }
    return decoder.isHeaderComplete() && column >= decoder.getHeader().getColumnNames().size()
        ? Optional.empty()
        : decoder.findColumnType(column);
  }
}

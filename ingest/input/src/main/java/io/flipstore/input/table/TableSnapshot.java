package io.flipstore.input.table;

import io.flipstore.format.InputSnapshot;
import java.util.List;

/** The schema and the data files of one snapshot of a Delta Lake or Iceberg table. */
public record TableSnapshot(InputSnapshot identity, TableSchema schema, List<TableFile> files) {}

package io.flipstore.cli.bench;

import io.flipstore.cli.TableNameConverter;
import io.flipstore.cli.UsageException;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import picocli.CommandLine.Option;

/** The options that define the generated data. All commands of one run need the same values. */
final class DatasetOptions {
  @Option(
      names = "--table",
      paramLabel = "NAME",
      converter = TableNameConverter.class,
      description = "Table name, or the prefix of several. Default: ${DEFAULT-VALUE}.")
  private String name = "bench";

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "Number of tables, of unequal sizes. Default: ${DEFAULT-VALUE}.")
  private int tableCount = 1;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Records in all tables together. Default: ${DEFAULT-VALUE}.")
  private long keyCount = 1_000_000;

  @Option(
      names = "--small-table-keys",
      paramLabel = "N",
      description = "Records in a further table, NAME-small. Default: no such table.")
  private long smallTableKeyCount;

  @Option(
      names = "--shape",
      paramLabel = "SHAPE",
      description =
          "binary (16+34 bytes, the default), tiny (5+4 bytes), hex, uuid, base64, or mixed (binary with some values of up to 1 MiB).")
  private RecordShape shape = RecordShape.BINARY;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the data. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--changed-percent",
      paramLabel = "PERCENT",
      description =
          "Records that differ between consecutive generations: half changed, a quarter each added and removed. Default: 100, every value changes.")
  private double changedPercent = GeneratedTable.ALL_CHANGED_PERCENT;

  Dataset createDataset() {
    try {
      Dataset dataset =
          new Dataset(name, seed, shape, keyCount, tableCount, changedPercent, smallTableKeyCount);
      var _ = dataset.getTables(); // Validates each table's name and size.
      return dataset;
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

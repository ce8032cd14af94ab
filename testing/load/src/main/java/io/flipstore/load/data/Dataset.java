package io.flipstore.load.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * A set of generated tables with {@code keyCount} records in all.
 *
 * <p>A single table is called {@code name}. Several are called {@code name-00}, {@code name-01} and
 * so on, and the size of table {@code i} is proportional to {@code 1 / sqrt(i + 1)}.
 *
 * @param smallTableKeyCount if positive, the records of a further table, {@code name-small}
 */
public record Dataset(
    String name,
    long seed,
    RecordShape shape,
    long keyCount,
    int tableCount,
    double changedPercent,
    long smallTableKeyCount) {
  private static final int MAX_TABLE_COUNT = 1000;

  public Dataset {
    if (smallTableKeyCount < 0) {
      throw new IllegalArgumentException(
          "Invalid small table key count " + smallTableKeyCount + ": expected at least 0");
    }
    if (tableCount < 1 || tableCount > MAX_TABLE_COUNT) {
      throw new IllegalArgumentException(
          "Invalid table count " + tableCount + ": expected 1 to " + MAX_TABLE_COUNT);
    }
  }

  /** A dataset without a small table. */
  public Dataset(
      String name,
      long seed,
      RecordShape shape,
      long keyCount,
      int tableCount,
      double changedPercent) {
    this(name, seed, shape, keyCount, tableCount, changedPercent, 0);
  }

  /** A dataset in which every value changes with every generation. */
  public Dataset(String name, long seed, RecordShape shape, long keyCount, int tableCount) {
    this(name, seed, shape, keyCount, tableCount, GeneratedTable.ALL_CHANGED_PERCENT);
  }

  /** Returns a dataset of one table with incompressible 50-byte records. */
  public static Dataset ofTable(String table, long keyCount) {
    return new Dataset(table, 1, RecordShape.BINARY, keyCount, 1);
  }

  /** Returns the tables, largest first, and then the small table if there is one. */
  public List<GeneratedTable> getTables() {
    List<GeneratedTable> tables = new ArrayList<>(getMainTables());
    if (smallTableKeyCount > 0) {
      tables.add(
          new GeneratedTable(seed, name + "-small", shape, smallTableKeyCount, changedPercent));
    }
    return List.copyOf(tables);
  }

  private List<GeneratedTable> getMainTables() {
    if (tableCount == 1) {
      return List.of(new GeneratedTable(seed, name, shape, keyCount, changedPercent));
    }
    double totalWeight = IntStream.range(0, tableCount).mapToDouble(Dataset::getWeight).sum();
    List<GeneratedTable> tables = new ArrayList<>();
    long remainingCount = keyCount;
    for (int index = tableCount - 1; index >= 0; index--) {
      long count = index == 0 ? remainingCount : (long) (keyCount * getWeight(index) / totalWeight);
      String table = String.format(Locale.ROOT, "%s-%02d", name, index);
      tables.add(new GeneratedTable(seed, table, shape, count, changedPercent));
      remainingCount -= count;
    }
    return List.copyOf(tables.reversed());
  }

  private static double getWeight(int tableIndex) {
    return 1 / Math.sqrt(tableIndex + 1.0);
  }
}

package io.flipstore.input.row;

import io.flipstore.format.ColumnStatistics;
import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts rows, and the nulls and forms of each key part and value column. Not thread-safe. */
public final class RowStatistics implements Serializable {
  static final String COLUMN_ORIENTED_HINT =
      "the JSON seems to hold whole columns instead of rows. Write one object per row, in pandas with to_json(orient='records', lines=True)";

  private static final long serialVersionUID = 1L;

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a count for each field.
  private static final class Counts implements Serializable {
    private static final long serialVersionUID = 1L;

    private final long[] formCounts = new long[ValueForm.values().length];
    private long nullCount;

    void addForm(ValueForm form) {
      formCounts[form.ordinal()]++;
    }

    void addField(Field field, boolean isEmptyNull) {
      addForm(ValueForm.classifyField(field));
      if (field.length == 0 && (isEmptyNull || field.type == Field.Type.NULL)) {
        nullCount++;
      }
    }

    void addCounts(Counts other) {
      nullCount += other.nullCount;
      for (int index = 0; index < formCounts.length; index++) {
        formCounts[index] += other.formCounts[index];
      }
    }

    long getCount(ValueForm form) {
      return formCounts[form.ordinal()];
    }

    Map<String, Long> getCountsByForm() {
      Map<String, Long> counts = new TreeMap<>();
      for (ValueForm form : ValueForm.values()) {
        if (getCount(form) > 0) {
          counts.put(form.getStoredName(), getCount(form));
        }
      }
      return counts;
    }
  }

  private final List<Counts> keyPartCounts = new ArrayList<>();
  private final Counts[] valueCounts;
  private long rowCount;

  public RowStatistics(int valueColumnCount) {
    valueCounts = Stream.generate(Counts::new).limit(valueColumnCount).toArray(Counts[]::new);
  }

  void addRow(Field[] keyParts, Field[] values, boolean isEmptyNull) {
    rowCount++;
    for (int index = 0; index < keyParts.length; index++) {
      getKeyPartCounts(index).addForm(ValueForm.classifyKey(keyParts[index]));
    }
    for (int index = 0; index < values.length; index++) {
      valueCounts[index].addField(values[index], isEmptyNull);
    }
  }

  public void addStatistics(RowStatistics other) {
    rowCount += other.rowCount;
    for (int index = 0; index < other.keyPartCounts.size(); index++) {
      getKeyPartCounts(index).addCounts(other.keyPartCounts.get(index));
    }
    for (int index = 0; index < valueCounts.length; index++) {
      valueCounts[index].addCounts(other.valueCounts[index]);
    }
  }

  public boolean hasRows() {
    return rowCount > 0;
  }

  /**
   * Returns {@code declaredType}, unless the column has only nulls, to which writers give an
   * arbitrary type.
   */
  public ColumnType getEffectiveType(int valueIndex, ColumnType declaredType) {
    return valueCounts[valueIndex].nullCount == rowCount ? ColumnType.UNKNOWN : declaredType;
  }

  /**
   * Fails if each of {@code jsonFileCount} files was one row whose key is an object or an array.
   */
  public void checkRowOriented(String sourceName, long jsonFileCount) throws InputException {
    if (hasRows()
        && rowCount == jsonFileCount
        && keyPartCounts.size() == 1
        && keyPartCounts.get(0).getCount(ValueForm.NESTED) == rowCount) {
      throw new InputException(
          sourceName
              + ": the only key of the file is an object or an array, so "
              + COLUMN_ORIENTED_HINT);
    }
  }

  /** Combines the counts with the {@code names} and {@code types} of the value columns. */
  public InputStatistics createSummary(List<String> names, List<ColumnType> types) {
    List<ColumnStatistics> values = new ArrayList<>();
    for (int index = 0; index < valueCounts.length; index++) {
      values.add(
          new ColumnStatistics(
              names.get(index),
              getEffectiveType(index, types.get(index)).toString(),
              valueCounts[index].nullCount,
              rowCount,
              valueCounts[index].getCountsByForm()));
    }
    Map<String, Long> keyFormCounts = new TreeMap<>();
    for (int index = 0; index < keyPartCounts.size(); index++) {
      String prefix = keyPartCounts.size() == 1 ? "" : (index + 1) + ".";
      keyPartCounts
          .get(index)
          .getCountsByForm()
          .forEach((form, count) -> keyFormCounts.put(prefix + form, count));
    }
    return new InputStatistics(keyFormCounts, values);
  }

  private Counts getKeyPartCounts(int index) {
    if (index == keyPartCounts.size()) {
      keyPartCounts.add(new Counts());
    }
    return keyPartCounts.get(index);
  }
}

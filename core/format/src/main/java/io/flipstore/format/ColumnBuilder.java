package io.flipstore.format;

/** Collects one descriptor field for the records of a block, and tracks its range. */
final class ColumnBuilder {
  private final int[] values;
  private int minimum;
  private int maximum;

  ColumnBuilder(int capacity) {
    values = new int[capacity];
  }

  /** Appends the value of record {@code index}; index 0 starts a new range. */
  void setValue(int index, int value) {
    values[index] = value;
    minimum = index == 0 ? value : Math.min(minimum, value);
    maximum = index == 0 ? value : Math.max(maximum, value);
  }

  /** Moves {@code count} values from {@code start} to the front and narrows the range to them. */
  void selectValues(int start, int count) {
    if (minimum == maximum && start == 0) {
      return;
    }
    for (int index = 0; index < count; index++) {
      setValue(index, values[start + index]);
    }
  }

  int getBitWidth() {
    return Bytes.getBitWidth(maximum - minimum);
  }

  int getDelta(int index) {
    return values[index] - minimum;
  }

  short encodeColumn() {
    return (short) BlockLayout.encodeColumn(minimum, getBitWidth());
  }
}

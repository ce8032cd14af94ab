package io.flipstore.reconciler.placement;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of four bytes per element. Adding in ascending order moves no element. */
final class SortedIntSet {
  private static final int[] NO_VALUES = {};

  private int[] values = NO_VALUES;
  private int size;

  int getSize() {
    return size;
  }

  int getValue(int index) {
    return values[index];
  }

  boolean contains(int value) {
    return findIndex(value) >= 0;
  }

  IntStream stream() {
    return Arrays.stream(values, 0, size);
  }

  /** {@code value} must not be an element. */
  void add(int value) {
    int index = size == 0 || values[size - 1] < value ? size : -findIndex(value) - 1;
    if (size == values.length) {
      values = Arrays.copyOf(values, size + size / 2 + 4);
    }
    System.arraycopy(values, index, values, index + 1, size - index);
    values[index] = value;
    size++;
  }

  boolean remove(int value) {
    int index = findIndex(value);
    if (index >= 0) {
      size--;
      System.arraycopy(values, index + 1, values, index, size - index);
    }
    return index >= 0;
  }

  private int findIndex(int value) {
    return Arrays.binarySearch(values, 0, size, value);
  }
}

package io.flipstore.protocol;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list that stores four bytes per element. */
public final class IntList extends AbstractList<Integer> implements RandomAccess {
  private final int[] values;

  private IntList(int[] values) {
    this.values = values;
  }

  /** The caller must not modify {@code values} afterwards. */
  public static IntList wrap(int[] values) {
    return new IntList(values);
  }

  /** Returns {@code list} itself if it is an instance of this class. */
  public static IntList copyOf(List<Integer> list) {
    return list instanceof IntList same
        ? same
        : new IntList(list.stream().mapToInt(Integer::intValue).toArray());
  }

  public int getInt(int index) {
    return values[index];
  }

  @Override
  public Integer get(int index) {
    return values[index];
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IntList list ? Arrays.equals(values, list.values) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values);
  }
}

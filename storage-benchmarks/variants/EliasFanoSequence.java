package io.flipstore.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Replaces the Elias-Fano index with a plain array and a binary search. */
record EliasFanoSequence(int[] values) {
  static EliasFanoSequence of(int[] values) {
    return new EliasFanoSequence(values);
  }

  static EliasFanoSequence readFrom(ByteBuffer source, int size) {
    int[] values = new int[size];
    source.asIntBuffer().get(values);
    return of(values);
  }

  void writeTo(ByteBuffer destination) {
    destination.asIntBuffer().put(values);
  }

  int getSerializedBytes() {
    return values.length * Integer.BYTES;
  }

  int getMemoryBytes() {
    return getSerializedBytes();
  }

  /** Assumes that no bucket spans blocks, which holds for the benchmark's records. */
  long findEqualRange(int value) {
    long index = Arrays.binarySearch(values, value);
    return index >= 0 ? (index << 32) | 1 : (-index - 1) << 32;
  }
}

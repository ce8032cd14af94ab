package io.flipstore.partitioner;

/** The key hash that orders the sort. */
@FunctionalInterface
public interface HashFunction {
  long hashKey(byte[] key, int offset, int length);
}

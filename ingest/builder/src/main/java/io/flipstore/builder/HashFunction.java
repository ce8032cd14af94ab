package io.flipstore.builder;

/** The key hash that orders the sort. */
@FunctionalInterface
interface HashFunction {
  long hashKey(byte[] key, int offset, int length);
}

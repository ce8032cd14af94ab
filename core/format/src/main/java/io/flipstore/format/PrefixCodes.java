package io.flipstore.format;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Computes canonical Huffman codes of limited length. */
final class PrefixCodes {
  private PrefixCodes() {}

  /**
   * Returns the code length of each symbol, from 1 to {@code maxBits}.
   *
   * @param weights at most {@code 2^maxBits} symbol frequencies
   */
  static int[] chooseLengths(long[] weights, int maxBits) {
    int[] order =
        IntStream.range(0, weights.length)
            .boxed()
            .sorted(Comparator.comparingLong(symbol -> weights[symbol]))
            .mapToInt(Integer::intValue)
            .toArray();
    // Raising the lowest weights flattens the tree, until it is balanced.
    for (long minWeight = 1; ; minWeight += minWeight / 2 + 1) {
      int[] depths = computeDepths(weights, order, minWeight);
      if (Arrays.stream(depths).allMatch(depth -> depth <= maxBits)) {
        return depths;
      }
    }
  }

  /** Returns codes in the order of length, then of index, each with its first bit lowest. */
  static int[] assignCodes(int[] lengths) {
    int[] codes = new int[lengths.length];
    int nextCode = 0;
    for (int bits = 1; bits <= SymbolTable.MAX_CODE_BITS; bits++) {
      for (int symbol = 0; symbol < lengths.length; symbol++) {
        if (lengths[symbol] == bits) {
          codes[symbol] = Integer.reverse(nextCode++) >>> (Integer.SIZE - bits);
        }
      }
      nextCode <<= 1;
    }
    return codes;
  }

  /** Builds the tree from two queues: the leaves in {@code order}, and the inner nodes. */
  private static int[] computeDepths(long[] weights, int[] order, long minWeight) {
    int leafCount = weights.length;
    long[] nodeWeights = new long[2 * leafCount - 1];
    int[] parents = new int[nodeWeights.length];
    for (int leaf = 0; leaf < leafCount; leaf++) {
      nodeWeights[leaf] = Math.max(weights[order[leaf]], minWeight);
    }
    int nextLeaf = 0;
    int nextInner = leafCount;
    for (int node = leafCount; node < nodeWeights.length; node++) {
      for (int childCount = 0; childCount < 2; childCount++) {
        boolean isLeaf =
            nextLeaf < leafCount
                && (nextInner == node || nodeWeights[nextLeaf] <= nodeWeights[nextInner]);
        int child = isLeaf ? nextLeaf++ : nextInner++;
        parents[child] = node;
        nodeWeights[node] += nodeWeights[child];
      }
    }
    int[] nodeDepths = new int[nodeWeights.length];
    for (int node = nodeWeights.length - 2; node >= 0; node--) {
      nodeDepths[node] = nodeDepths[parents[node]] + 1;
    }
    int[] depths = new int[leafCount];
    for (int leaf = 0; leaf < leafCount; leaf++) {
      depths[order[leaf]] = Math.max(1, nodeDepths[leaf]);
    }
    return depths;
  }
}

package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.history.Content.FIRST;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.load.Load;
import java.util.Map;
import java.util.stream.Collectors;

/** Swaps in which the servers' metrics must show that patches were applied. */
record PatchedSwaps(Cluster cluster, Operator operator, Load load) {
  /**
   * Returns a content whose generations differ in 8% of the rows, with about 100 KB per partition.
   */
  static Content getSimilarContent(int generation) {
    return FIRST.withChangedPercent(8).withRowCount(20_000).withGeneration(generation);
  }

  void pushWithPatches(Content content) {
    expectPatchesUsed(() -> operator.completeSwap(content, Operator.INHERITED_LAYOUT), "server");
    load.expectServed(content);
  }

  /** Requires that patches save bytes on each selected server during {@code swap}. */
  void expectPatchesUsed(Runnable swap, String... selectors) {
    Map<Node, Long> initialBytesByServer =
        cluster.getNodes(selectors).stream()
            .collect(Collectors.toMap(server -> server, this::getSavedBytes));
    swap.run();
    initialBytesByServer.forEach((server, initialBytes) -> {
      long savedBytes = getSavedBytes(server) - initialBytes;
      History.logStep("patches saved %d bytes on %s".formatted(savedBytes, server));
      expectTrue(savedBytes > 0, server + " to apply a patch");
    });
  }

  private long getSavedBytes(Node server) {
    return cluster.sumServerMetric("patch_saved_bytes_total", server.getId());
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.load.history.HistoryEvent.Publish;
import java.util.List;
import java.util.Map;

/**
 * One swap of all tables, from the start of the publish commands until old files are deleted.
 *
 * @param finishedMillis when the last table's swap had its outcome
 * @param phaseSeconds the phases of that table
 * @param writtenBytesPerSecond the mean rate of a server while it was transferring
 * @param downloadedShare bytes received over bytes written
 * @param downloads of the servers that needed files, in the order in which they finished
 */
record Swap(
    long startMillis,
    long finishedMillis,
    long endMillis,
    Map<String, Double> phaseSeconds,
    Map<String, Map<String, Double>> phaseSecondsByTable,
    double writtenBytesPerSecond,
    double downloadedShare,
    List<Publish> publishes,
    List<Download> downloads) {
  /**
   * @param finishedMillis the last status sample that showed progress or pending bytes
   * @param pendingBytes what the server still lacked when the swap ended
   */
  record Download(String server, long finishedMillis, long bytes, long pendingBytes) {}

  boolean isLive() {
    return publishes.stream().allMatch(publish -> publish.outcome().equals("live"));
  }
}

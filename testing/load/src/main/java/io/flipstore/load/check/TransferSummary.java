package io.flipstore.load.check;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.flipstore.load.history.HistoryEvent.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Download volume, and each server's rate in MB/s over the time in which it was transferring. */
public record TransferSummary(
    int serverCount, long totalBytes, double minRate, double medianRate, double maxRate) {

  /** Summarizes what each server downloaded since its last sample before {@code startMillis}. */
  static TransferSummary summarizeSamples(List<Transfer> samples, long startMillis) {
    List<Double> rates = new ArrayList<>();
    long totalBytes = 0;
    for (List<Transfer> series :
        samples.stream()
            .sorted(comparingLong(Transfer::epochMillis))
            .collect(groupingBy(Transfer::server))
            .values()) {
      long bytes = 0;
      long millis = 0;
      for (int index = 1; index < series.size(); index++) {
        Transfer previous = series.get(index - 1);
        Transfer current = series.get(index);
        if (current.epochMillis() < startMillis) {
          continue;
        }
        boolean wasRestarted =
            current.downloadedBytes() < previous.downloadedBytes()
                || current.transferMillis() < previous.transferMillis();
        bytes += current.downloadedBytes() - (wasRestarted ? 0 : previous.downloadedBytes());
        millis += current.transferMillis() - (wasRestarted ? 0 : previous.transferMillis());
      }
      totalBytes += bytes;
      if (bytes > 0 && millis > 0) {
        rates.add(bytes / 1000.0 / millis);
      }
    }
    Collections.sort(rates);
    return rates.isEmpty()
        ? new TransferSummary(0, totalBytes, 0, 0, 0)
        : new TransferSummary(
            rates.size(),
            totalBytes,
            rates.getFirst(),
            rates.get(rates.size() / 2),
            rates.getLast());
  }
}

package io.flipstore.adminapi.heartbeat;

import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.ProtocolException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What clients have reported to one server since its previous batch.
 *
 * @param reports results of {@link LookupReport#toBytes}
 * @param agesMillis the age of each report at {@code createdAtMillis}
 * @param createdAtMillis the server's epoch time, so that all coordinators agree on the time of a
 *     report, however late it reaches them
 * @param id random, and the same in a retry
 */
public record LookupReportBatch(
    List<byte[]> reports, List<Long> agesMillis, Long createdAtMillis, Long id) {
  public LookupReportBatch {
    Objects.requireNonNull(createdAtMillis, "created_at_millis is required");
    Objects.requireNonNull(id, "id is required");
    reports = List.copyOf(reports);
    agesMillis = List.copyOf(agesMillis);
    if (agesMillis.size() != reports.size() || agesMillis.stream().anyMatch(age -> age < 0)) {
      throw new IllegalArgumentException(
          "ages_millis must have " + reports.size() + " non-negative elements");
    }
  }

  /** Omits implausible counts. Throws {@link ProtocolException} if a report is malformed. */
  public List<LookupReport> decodeReports() {
    return IntStream.range(0, reports.size())
        .mapToObj(index -> {
          LookupReport report = LookupReport.fromBytes(reports.get(index));
          report.tables().values().removeIf(counts -> !counts.isPlausibleReport());
          return new LookupReport(report.zone(), report.tables(), agesMillis.get(index));
        })
        .toList();
  }
}

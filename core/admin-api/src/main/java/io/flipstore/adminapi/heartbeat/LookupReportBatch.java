package io.flipstore.adminapi.heartbeat;

import java.util.List;

/**
 * What clients have reported to one server since its previous batch.
 *
 * @param reports the result of {@code LookupReport.toBytes} for each zone
 */
public record LookupReportBatch(List<byte[]> reports) {
  public LookupReportBatch {
    reports = List.copyOf(reports);
  }
}

package io.flipstore.coordinator.latency;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The form in which the latency history is stored and sent. It is compressed with gzip, which adds
 * the checksum.
 *
 * <pre>
 * history = magic:i32 format:i32 cluster_id:utf count:i32 series*
 * series  = table:utf zone:utf points(last hour) points(last day)
 * points  = count:i32 {@link LatencyPoint}*
 * </pre>
 */
final class HistoryCodec {
  private static final int MAGIC = 0x464C4154; // "FLAT"
  private static final int FORMAT_VERSION = 1;

  private HistoryCodec() {}

  static byte[] encodeHistories(String clusterId, List<ZoneHistory> histories) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      output.writeInt(MAGIC);
      output.writeInt(FORMAT_VERSION);
      output.writeUTF(clusterId);
      output.writeInt(histories.size());
      for (ZoneHistory history : histories) {
        output.writeUTF(history.table());
        output.writeUTF(history.zone());
        writePoints(output, history.lastHour());
        writePoints(output, history.lastDay());
      }
    }
    return bytes.toByteArray();
  }

  static List<ZoneHistory> decodeHistories(String clusterId, byte[] bytes) throws IOException {
    DataInputStream input;
    try (GZIPInputStream compressed = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      input = new DataInputStream(new ByteArrayInputStream(compressed.readAllBytes()));
    }
    checkField("magic number", input.readInt(), MAGIC);
    checkField("format version", input.readInt(), FORMAT_VERSION);
    checkField("cluster id", input.readUTF(), clusterId);
    List<ZoneHistory> histories = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      histories.add(
          new ZoneHistory(input.readUTF(), input.readUTF(), readPoints(input), readPoints(input)));
    }
    return histories;
  }

  private static void checkField(String name, Object actual, Object expected) throws IOException {
    if (!actual.equals(expected)) {
      throw new IOException(
          "The latency history has %s %s, expected %s".formatted(name, actual, expected));
    }
  }

  private static void writePoints(DataOutputStream output, List<LatencyPoint> points)
      throws IOException {
    output.writeInt(points.size());
    for (LatencyPoint point : points) {
      point.writeTo(output);
    }
  }

  private static List<LatencyPoint> readPoints(DataInputStream input) throws IOException {
    List<LatencyPoint> points = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      points.add(LatencyPoint.readFrom(input));
    }
    return points;
  }
}

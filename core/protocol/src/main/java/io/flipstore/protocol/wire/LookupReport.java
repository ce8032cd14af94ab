package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * The payload of {@link FrameType#REPORT}: the zone, then table names with their histograms. The
 * counts are those since the sender's previous report.
 *
 * <p>An entry with an empty table name holds {@code ageMillis}, followed by four zero bytes, so it
 * has the layout of a histogram.
 *
 * @param zone the zone of the callers, or the empty string for none
 * @param ageMillis how long before the report was sent its last call ended
 */
public record LookupReport(String zone, Map<String, LookupHistogram> tables, long ageMillis) {
  private static final String AGE_ENTRY_NAME = "";

  /** Leaves space for one more table, which takes less than 600 bytes. */
  private static final int FRAME_SPLIT_BYTES =
      Frames.MAX_REQUEST_BYTES - Frames.ORIGIN_BYTES - 1024;

  public LookupReport(String zone, Map<String, LookupHistogram> tables) {
    this(zone, tables, 0);
  }

  /** Writes as many frames as {@link Frames#MAX_REQUEST_BYTES} requires. */
  public void writeFrames(ByteBuf out) {
    Iterator<Map.Entry<String, LookupHistogram>> entries = tables.entrySet().iterator();
    while (entries.hasNext()) {
      Frames.writeFrame(
          out,
          FrameType.REPORT,
          Frames.CONNECTION_REQUEST_ID,
          () -> {
            writePayload(out, entries, FRAME_SPLIT_BYTES);
            writeAge(out);
          });
    }
  }

  /** Returns one payload with all tables and without the age. */
  public byte[] toBytes() {
    ByteBuf out = Unpooled.buffer();
    writePayload(out, tables.entrySet().iterator(), Integer.MAX_VALUE);
    return ByteBufUtil.getBytes(out);
  }

  public static LookupReport fromBytes(byte[] payload) {
    return readPayload(Unpooled.wrappedBuffer(payload));
  }

  public static LookupReport readPayload(ByteBuf payload) {
    String zone = Fields.readString(payload);
    Map<String, LookupHistogram> tables = new HashMap<>();
    while (payload.isReadable()) {
      tables.put(Fields.readString(payload), LookupHistogram.readCounts(payload));
    }
    LookupHistogram age = tables.remove(AGE_ENTRY_NAME);
    return new LookupReport(zone, tables, age == null ? 0 : age.getTotalMicros());
  }

  private void writeAge(ByteBuf out) {
    if (ageMillis > 0) {
      Fields.writeString(out, AGE_ENTRY_NAME);
      Fields.writeVarlong(out, ageMillis);
      out.writeZero(4);
    }
  }

  private void writePayload(
      ByteBuf out, Iterator<Map.Entry<String, LookupHistogram>> entries, int splitBytes) {
    int startIndex = out.writerIndex();
    Fields.writeString(out, zone);
    while (entries.hasNext() && out.writerIndex() - startIndex < splitBytes) {
      Map.Entry<String, LookupHistogram> entry = entries.next();
      Fields.writeString(out, entry.getKey());
      entry.getValue().writeCounts(out);
    }
  }
}

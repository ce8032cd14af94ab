package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.AnswerDetails;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.netty.buffer.ByteBuf;

/** Writes the part of an answer that precedes its value. */
final class AnswerHeaders {
  private AnswerHeaders() {}

  static int getHeaderBytes(boolean hasDetails) {
    return hasDetails ? Frames.DETAILED_HEADER_BYTES : Frames.HEADER_BYTES;
  }

  /** {@code readStartNanos} is {@code nowNanos} for an answer from memory. */
  static long encodeDetails(
      CatalogEntry entry, long arrivalNanos, long readStartNanos, long nowNanos) {
    return AnswerDetails.encodeDetails(
        entry.served.leaseExpiryNanos() - nowNanos,
        readStartNanos - arrivalNanos,
        nowNanos - readStartNanos);
  }

  /** {@code valueLength} may be {@link RecordCache#ABSENT}. */
  static void writeHeader(
      ByteBuf out, int requestId, int valueLength, boolean hasDetails, long details) {
    boolean isAbsent = valueLength == RecordCache.ABSENT;
    int valueBytes = isAbsent ? 0 : valueLength;
    if (hasDetails) {
      FrameType type = isAbsent ? FrameType.DETAILED_ABSENT : FrameType.DETAILED_VALUE;
      Frames.writeHeader(out, type, requestId, AnswerDetails.BYTES + valueBytes);
      out.writeLong(details);
    } else {
      Frames.writeHeader(out, isAbsent ? FrameType.ABSENT : FrameType.VALUE, requestId, valueBytes);
    }
  }
}

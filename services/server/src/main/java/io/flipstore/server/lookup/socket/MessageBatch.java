package io.flipstore.server.lookup.socket;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The argument of recvmmsg or sendmmsg on 64-bit Linux: an array of {@code struct mmsghdr},
 * followed by the buffers of each message.
 *
 * <pre>
 *  0      8         16    24       32        40            48      56
 * +------+---------+-----+--------+---------+-------------+-------+--------+
 * | name | namelen | iov | iovlen | control | controllen  | flags | length |   header
 * +------+---------+-----+--------+---------+-------------+-------+--------+
 *
 *  0       16     48        160
 * +-------+------+---------+---------
 * | iovec | name | control | payload   buffers
 * +-------+------+---------+---------
 * </pre>
 */
final class MessageBatch {
  /** The size of {@code struct sockaddr_in6}. */
  static final int MAX_NAME_BYTES = 28;

  /** Holds a timestamp, a drop count and the packet information. */
  static final int MAX_CONTROL_BYTES = 112;

  private static final long HEADER_BYTES = 64;
  private static final int NAME_LENGTH_FIELD = 8;
  private static final int VECTOR_FIELD = 16;
  private static final int VECTOR_LENGTH_FIELD = 24;
  private static final int CONTROL_FIELD = 32;
  private static final int CONTROL_LENGTH_FIELD = 40;
  private static final int FLAGS_FIELD = 48;
  private static final int LENGTH_FIELD = 56;

  private static final int PAYLOAD_LENGTH_OFFSET = 8;
  private static final int NAME_OFFSET = 16;
  private static final int CONTROL_OFFSET = 48;
  private static final int PAYLOAD_OFFSET = CONTROL_OFFSET + MAX_CONTROL_BYTES;
  private static final int MSG_TRUNC = 0x20;

  final MemorySegment memory;
  private final long bufferBytes;

  MessageBatch(int maxPayloadBytes) {
    bufferBytes = Math.ceilDiv(PAYLOAD_OFFSET + maxPayloadBytes, HEADER_BYTES) * HEADER_BYTES;
    memory = Arena.ofAuto().allocate(getBufferOffset(PacketSocket.MAX_BATCH_COUNT), HEADER_BYTES);
    for (int index = 0; index < PacketSocket.MAX_BATCH_COUNT; index++) {
      long header = index * HEADER_BYTES;
      memory.set(JAVA_LONG, header, memory.address() + getNameOffset(index));
      memory.set(JAVA_LONG, header + VECTOR_FIELD, memory.address() + getBufferOffset(index));
      memory.set(JAVA_LONG, header + VECTOR_LENGTH_FIELD, 1);
      memory.set(JAVA_LONG, header + CONTROL_FIELD, memory.address() + getControlOffset(index));
      memory.set(JAVA_LONG, getBufferOffset(index), memory.address() + getPayloadOffset(index));
      setLengths(index, MAX_NAME_BYTES, MAX_CONTROL_BYTES, maxPayloadBytes);
    }
  }

  /** Sets the lengths to send, or the capacities to receive into. */
  void setLengths(int index, int nameLength, int controlLength, int payloadLength) {
    memory.set(JAVA_INT, index * HEADER_BYTES + NAME_LENGTH_FIELD, nameLength);
    memory.set(JAVA_LONG, index * HEADER_BYTES + CONTROL_LENGTH_FIELD, controlLength);
    memory.set(JAVA_LONG, getBufferOffset(index) + PAYLOAD_LENGTH_OFFSET, payloadLength);
  }

  long getHeaderAddress(int index) {
    return memory.address() + index * HEADER_BYTES;
  }

  long getNameOffset(int index) {
    return getBufferOffset(index) + NAME_OFFSET;
  }

  int getNameLength(int index) {
    return memory.get(JAVA_INT, index * HEADER_BYTES + NAME_LENGTH_FIELD);
  }

  long getControlOffset(int index) {
    return getBufferOffset(index) + CONTROL_OFFSET;
  }

  long getControlLength(int index) {
    return memory.get(JAVA_LONG, index * HEADER_BYTES + CONTROL_LENGTH_FIELD);
  }

  long getPayloadOffset(int index) {
    return getBufferOffset(index) + PAYLOAD_OFFSET;
  }

  int getReceivedLength(int index) {
    return memory.get(JAVA_INT, index * HEADER_BYTES + LENGTH_FIELD);
  }

  boolean isTruncated(int index) {
    return (memory.get(JAVA_INT, index * HEADER_BYTES + FLAGS_FIELD) & MSG_TRUNC) != 0;
  }

  private long getBufferOffset(int index) {
    return PacketSocket.MAX_BATCH_COUNT * HEADER_BYTES + index * bufferBytes;
  }
}

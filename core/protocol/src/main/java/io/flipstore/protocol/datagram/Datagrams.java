package io.flipstore.protocol.datagram;

import io.flipstore.protocol.wire.Frames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The layout of datagrams. Numbers are big-endian. The bytes before the frames are the associated
 * data of AES-GCM, and the frames are those of {@link io.flipstore.protocol.wire.Frames}.
 *
 * <pre>
 *          0      1         9               121                -16
 *         +------+---------+---------------+------------------+-----+
 * request | 0xF1 | counter | sealed ticket | encrypted frames | tag |
 *         +------+---------+---------------+------------------+-----+
 *          0      1         9       21                 -16
 *         +------+---------+-------+------------------+-----+
 * reply   | 0xF2 | counter | nonce | encrypted frames | tag |
 *         +------+---------+-------+------------------+-----+
 *          0      1         9                    25
 *         +------+---------+--------------------+
 * hint    | 0xF3 | counter | tag of the request |
 *         +------+---------+--------------------+
 *          0        4       16                                      96    112
 *         +--------+-------+---------------------------------------+-----+
 * ticket  | key id | nonce | encrypted secret, token hash, address | tag |
 *         +--------+-------+---------------------------------------+-----+
 * </pre>
 *
 * <p>A reply has the counter of its request, and answers only frames of that request. So a lookup's
 * identity is the counter and its frame's request id. A request can get several replies. A hint is
 * not authenticated, and says that the server could not authenticate the request.
 */
public final class Datagrams {
  /** Below the smallest MTU of IPv6, so that no datagram is fragmented. */
  public static final int MAX_BYTES = 1200;

  static final byte REQUEST_TYPE = (byte) 0xF1;
  static final byte REPLY_TYPE = (byte) 0xF2;
  static final byte HINT_TYPE = (byte) 0xF3;

  private static final int COUNTER_OFFSET = 1;
  static final int COMMON_HEADER_BYTES = COUNTER_OFFSET + Long.BYTES;

  static final int TICKET_NONCE_OFFSET = Integer.BYTES;
  static final int TICKET_HEADER_BYTES = TICKET_NONCE_OFFSET + AesGcm.NONCE_BYTES;
  public static final int TICKET_BYTES =
      TICKET_HEADER_BYTES + TicketClaims.BYTES + AesGcm.TAG_BYTES;

  /** The offset of the sealed ticket in a request. */
  public static final int TICKET_OFFSET = COMMON_HEADER_BYTES;

  static final int REQUEST_HEADER_BYTES = TICKET_OFFSET + TICKET_BYTES;
  static final int REPLY_NONCE_OFFSET = COMMON_HEADER_BYTES;
  static final int REPLY_HEADER_BYTES = REPLY_NONCE_OFFSET + AesGcm.NONCE_BYTES;
  public static final int HINT_BYTES = COMMON_HEADER_BYTES + AesGcm.TAG_BYTES;

  /** The length of a request that has only a PING. Any lookup is longer. */
  public static final int PING_REQUEST_BYTES =
      REQUEST_HEADER_BYTES + Frames.HEADER_BYTES + AesGcm.TAG_BYTES;

  public static final int MAX_REQUEST_FRAME_BYTES =
      MAX_BYTES - REQUEST_HEADER_BYTES - AesGcm.TAG_BYTES;
  public static final int MAX_REPLY_FRAME_BYTES = MAX_BYTES - REPLY_HEADER_BYTES - AesGcm.TAG_BYTES;

  /** The longest value in a reply. It leaves room for its header and details, LOAD and GOAWAY. */
  public static final int MAX_VALUE_BYTES = MAX_REPLY_FRAME_BYTES - 40;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private Datagrams() {}

  /** Checks the type and the length. Call it before any other method for a received request. */
  public static boolean isRequest(byte[] datagram, int length) {
    return hasValidLength(length, REQUEST_HEADER_BYTES) && datagram[0] == REQUEST_TYPE;
  }

  /** Checks the type and the length. Call it before any other method for a received reply. */
  public static boolean isReply(byte[] datagram, int length) {
    return hasValidLength(length, REPLY_HEADER_BYTES) && datagram[0] == REPLY_TYPE;
  }

  public static boolean isHint(byte[] datagram, int length) {
    return length == HINT_BYTES && datagram[0] == HINT_TYPE;
  }

  public static long getCounter(byte[] datagram) {
    return (long) LONGS.get(datagram, COUNTER_OFFSET);
  }

  public static int getTicketKeyId(byte[] request) {
    return (int) INTS.get(request, TICKET_OFFSET);
  }

  /** Returns 64 bits of the ticket's random nonce, as a hash code. It is not authenticated yet. */
  public static long getTicketHash(byte[] request) {
    return (long) LONGS.get(request, TICKET_OFFSET + TICKET_NONCE_OFFSET);
  }

  /** Returns the tag of a request, or the one that a hint echoes. */
  public static byte[] copyTag(byte[] datagram, int length) {
    return Arrays.copyOfRange(datagram, length - AesGcm.TAG_BYTES, length);
  }

  /** Writes the {@link #HINT_BYTES} of the hint for {@code request} to {@code hint}. */
  public static void writeHint(byte[] request, int length, byte[] hint) {
    writeHeader(hint, HINT_TYPE, getCounter(request));
    System.arraycopy(
        request, length - AesGcm.TAG_BYTES, hint, COMMON_HEADER_BYTES, AesGcm.TAG_BYTES);
  }

  static void writeHeader(byte[] datagram, byte type, long counter) {
    datagram[0] = type;
    LONGS.set(datagram, COUNTER_OFFSET, counter);
  }

  /** Writes the counter of {@code request} to the last 8 bytes of {@code nonce}. */
  static void copyCounter(byte[] request, byte[] nonce) {
    System.arraycopy(request, COUNTER_OFFSET, nonce, nonce.length - Long.BYTES, Long.BYTES);
  }

  private static boolean hasValidLength(int length, int headerBytes) {
    return length > headerBytes + AesGcm.TAG_BYTES && length <= MAX_BYTES;
  }
}

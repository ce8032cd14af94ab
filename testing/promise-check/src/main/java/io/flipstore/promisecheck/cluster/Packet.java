package io.flipstore.promisecheck.cluster;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A UDP packet over IPv4, without IP options. Immutable. */
public final class Packet {
  private static final int IP_LENGTH_OFFSET = 2;
  private static final int IP_CHECKSUM_OFFSET = 10;
  private static final int SOURCE_ADDRESS_OFFSET = 12;
  private static final int DESTINATION_ADDRESS_OFFSET = 16;
  private static final int IP_HEADER_BYTES = 20;
  private static final int SOURCE_PORT_OFFSET = 20;
  private static final int DESTINATION_PORT_OFFSET = 22;
  private static final int UDP_LENGTH_OFFSET = 24;
  private static final int UDP_CHECKSUM_OFFSET = 26;
  private static final int HEADER_BYTES = 28;

  private final byte[] bytes;

  Packet(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns whether it is IPv4. A new interface also sends router solicitations over IPv6. */
  boolean isIpv4() {
    return bytes[0] == 0x45;
  }

  /** Returns whether it goes to a server's lookup port. */
  public boolean isRequest() {
    return ByteBuffer.wrap(bytes).getChar(DESTINATION_PORT_OFFSET) == Role.SERVER.listenPort;
  }

  public byte[] copyPayload() {
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  public Packet withPayload(byte[] payload) {
    return new Packet(
        ByteBuffer.allocate(HEADER_BYTES + payload.length)
            .put(bytes, 0, HEADER_BYTES)
            .put(payload)
            .array());
  }

  public Packet withSourceHost(String host) {
    return new Packet(
        ByteBuffer.wrap(bytes.clone())
            .put(SOURCE_ADDRESS_OFFSET, InetAddress.ofLiteral(host).getAddress())
            .array());
  }

  /** Returns a packet from this one's destination to its source. */
  public Packet createReply(byte[] payload) {
    return new Packet(
            ByteBuffer.wrap(bytes.clone())
                .put(SOURCE_ADDRESS_OFFSET, bytes, DESTINATION_ADDRESS_OFFSET, Integer.BYTES)
                .put(DESTINATION_ADDRESS_OFFSET, bytes, SOURCE_ADDRESS_OFFSET, Integer.BYTES)
                .put(SOURCE_PORT_OFFSET, bytes, DESTINATION_PORT_OFFSET, Short.BYTES)
                .put(DESTINATION_PORT_OFFSET, bytes, SOURCE_PORT_OFFSET, Short.BYTES)
                .array())
        .withPayload(payload);
  }

  /** Sets the lengths, and disables the UDP checksum, so that damage reaches the process. */
  byte[] encodeBytes() {
    ByteBuffer encoded =
        ByteBuffer.wrap(bytes.clone())
            .putChar(IP_LENGTH_OFFSET, (char) bytes.length)
            .putChar(IP_CHECKSUM_OFFSET, (char) 0)
            .putChar(UDP_LENGTH_OFFSET, (char) (bytes.length - IP_HEADER_BYTES))
            .putChar(UDP_CHECKSUM_OFFSET, (char) 0);
    int sum = 0;
    for (int offset = 0; offset < IP_HEADER_BYTES; offset += Character.BYTES) {
      sum += encoded.getChar(offset);
    }
    // The one's complement of the one's complement sum (RFC 1071).
    return encoded.putChar(IP_CHECKSUM_OFFSET, (char) ((0xFFFF - sum % 0xFFFF) % 0xFFFF)).array();
  }
}

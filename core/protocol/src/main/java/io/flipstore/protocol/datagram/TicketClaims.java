package io.flipstore.protocol.datagram;

import java.net.InetAddress;

/**
 * The plaintext of a sealed ticket.
 *
 * @param tokenHash the SHA-256 of the token that the client presented
 * @param address the client's IP address, as {@link #encodeAddress} returns it
 */
@SuppressWarnings("ArrayRecordComponent") // No caller changes the arrays, or compares claims.
public record TicketClaims(byte[] secret, byte[] tokenHash, byte[] address) {
  static final int TOKEN_HASH_BYTES = 32;
  static final int ADDRESS_BYTES = 16;
  static final int BYTES = Ticket.SECRET_BYTES + TOKEN_HASH_BYTES + ADDRESS_BYTES;

  /** Returns the 16 bytes of an IPv6 address, or of the IPv4-mapped form of an IPv4 address. */
  public static byte[] encodeAddress(InetAddress address) {
    byte[] original = address.getAddress();
    byte[] encoded = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1, 0, 0, 0, 0};
    System.arraycopy(original, 0, encoded, ADDRESS_BYTES - original.length, original.length);
    return encoded;
  }

  @Override
  public String toString() {
    return "TicketClaims[<redacted>]";
  }
}

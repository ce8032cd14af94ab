package io.flipstore.protocol.datagram;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Issues and opens tickets, decrypts requests and encrypts replies. Not thread-safe. */
public final class ServerCodec {
  /** The result for a datagram that fails authentication. */
  public static final int INVALID = AesGcm.INVALID;

  /** One call of the generator, which takes a lock, serves this many replies. */
  private static final int NONCES_PER_REFILL = 32;

  private final AesGcm cipher = new AesGcm();
  private final SecureRandom random = new SecureRandom();
  private final byte[] requestNonce = new byte[AesGcm.NONCE_BYTES];
  private final byte[] randomNonces = new byte[NONCES_PER_REFILL * AesGcm.NONCE_BYTES];
  private int nextNonceOffset = randomNonces.length;

  /** Returns a ticket with a new secret. {@code tokenHash} is the SHA-256 of the client's token. */
  public Ticket issueTicket(TicketKey key, byte[] tokenHash, InetAddress clientAddress) {
    if (tokenHash.length != TicketClaims.TOKEN_HASH_BYTES) {
      throw new IllegalArgumentException(
          "tokenHash has %d bytes, expected %d"
              .formatted(tokenHash.length, TicketClaims.TOKEN_HASH_BYTES));
    }
    byte[] secret = new byte[Ticket.SECRET_BYTES];
    random.nextBytes(secret);
    byte[] claims =
        ByteBuffer.allocate(TicketClaims.BYTES)
            .put(secret)
            .put(tokenHash)
            .put(TicketClaims.encodeAddress(clientAddress))
            .array();
    byte[] sealed = ByteBuffer.allocate(Datagrams.TICKET_BYTES).putInt(key.id()).array();
    writeRandomNonce(sealed, Datagrams.TICKET_NONCE_OFFSET);
    cipher.sealMessage(
        AesGcm.createKey(key.secret(), 0),
        AesGcm.createNonce(sealed, Datagrams.TICKET_NONCE_OFFSET),
        claims,
        0,
        claims.length,
        sealed,
        Datagrams.TICKET_HEADER_BYTES);
    return new Ticket(secret, sealed);
  }

  /**
   * Returns the claims of the ticket in a {@linkplain Datagrams#isRequest request}, or null if none
   * of {@code keys} has sealed it. Anyone can copy a ticket: only {@link #openRequest} shows that
   * the sender has its secret.
   */
  public @Nullable TicketClaims openTicket(TicketKeys keys, byte[] request) {
    TicketKey key = keys.findKey(Datagrams.getTicketKeyId(request));
    if (key == null) {
      return null;
    }
    byte[] sealed =
        Arrays.copyOfRange(request, Datagrams.TICKET_OFFSET, Datagrams.REQUEST_HEADER_BYTES);
    byte[] claims = new byte[TicketClaims.BYTES];
    int length =
        cipher.openMessage(
            AesGcm.createKey(key.secret(), 0),
            AesGcm.createNonce(sealed, Datagrams.TICKET_NONCE_OFFSET),
            sealed,
            Datagrams.TICKET_HEADER_BYTES,
            sealed.length,
            claims);
    int addressOffset = Ticket.SECRET_BYTES + TicketClaims.TOKEN_HASH_BYTES;
    return length == INVALID
        ? null
        : new TicketClaims(
            Arrays.copyOf(claims, Ticket.SECRET_BYTES),
            Arrays.copyOfRange(claims, Ticket.SECRET_BYTES, addressOffset),
            Arrays.copyOfRange(claims, addressOffset, claims.length));
  }

  /** Decrypts a {@linkplain Datagrams#isRequest request}, and returns the length of its frames. */
  public int openRequest(MessageKeys keys, byte[] datagram, int length, byte[] frames) {
    Datagrams.copyCounter(datagram, requestNonce);
    return cipher.openMessage(
        keys.requestKey,
        AesGcm.createNonce(requestNonce, 0),
        datagram,
        Datagrams.REQUEST_HEADER_BYTES,
        length,
        frames);
  }

  /**
   * Writes a reply to the request {@code counter} to {@code datagram}, and returns its length.
   *
   * @param length at most {@link Datagrams#MAX_REPLY_FRAME_BYTES}
   */
  public int sealReply(
      MessageKeys keys, long counter, byte[] frames, int offset, int length, byte[] datagram) {
    Datagrams.writeHeader(datagram, Datagrams.REPLY_TYPE, counter);
    writeRandomNonce(datagram, Datagrams.REPLY_NONCE_OFFSET);
    return cipher.sealMessage(
        keys.replyKey,
        AesGcm.createNonce(datagram, Datagrams.REPLY_NONCE_OFFSET),
        frames,
        offset,
        length,
        datagram,
        Datagrams.REPLY_HEADER_BYTES);
  }

  private void writeRandomNonce(byte[] out, int offset) {
    if (nextNonceOffset == randomNonces.length) {
      random.nextBytes(randomNonces);
      nextNonceOffset = 0;
    }
    System.arraycopy(randomNonces, nextNonceOffset, out, offset, AesGcm.NONCE_BYTES);
    nextNonceOffset += AesGcm.NONCE_BYTES;
  }
}

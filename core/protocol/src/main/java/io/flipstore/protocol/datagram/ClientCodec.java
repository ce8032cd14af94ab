package io.flipstore.protocol.datagram;

/**
 * Encrypts the requests of one client thread, and decrypts their replies. It owns the counter that
 * is their nonce, so no other instance may use the same {@link Ticket}. Not thread-safe.
 */
public final class ClientCodec {
  /** The result for a datagram that fails authentication. */
  public static final int INVALID = AesGcm.INVALID;

  private final AesGcm cipher = new AesGcm();
  private final byte[] nonce = new byte[AesGcm.NONCE_BYTES];
  private long lastCounter;

  /**
   * Writes a request with the next counter to {@code datagram}, and returns its length.
   *
   * @param length at most {@link Datagrams#MAX_REQUEST_FRAME_BYTES}
   */
  public int sealRequest(
      Ticket ticket, MessageKeys keys, byte[] frames, int length, byte[] datagram) {
    Datagrams.writeHeader(datagram, Datagrams.REQUEST_TYPE, ++lastCounter);
    System.arraycopy(ticket.sealed(), 0, datagram, Datagrams.TICKET_OFFSET, Datagrams.TICKET_BYTES);
    Datagrams.copyCounter(datagram, nonce);
    return cipher.sealMessage(
        keys.requestKey,
        AesGcm.createNonce(nonce, 0),
        frames,
        0,
        length,
        datagram,
        Datagrams.REQUEST_HEADER_BYTES);
  }

  /** Decrypts a {@linkplain Datagrams#isReply reply}, and returns the length of its frames. */
  public int openReply(MessageKeys keys, byte[] datagram, int length, byte[] frames) {
    return cipher.openMessage(
        keys.replyKey,
        AesGcm.createNonce(datagram, Datagrams.REPLY_NONCE_OFFSET),
        datagram,
        Datagrams.REPLY_HEADER_BYTES,
        length,
        frames);
  }
}

package io.flipstore.protocol.datagram;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.Digests;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DatagramCodecTest {
  private static final byte[] FRAMES = "the frames of one datagram".getBytes(UTF_8);
  private static final byte[] TOKEN_HASH = Digests.createSha256().digest(new byte[1]);

  private final TicketKey key = TicketKey.generateKey(new SecureRandom());
  private final TicketKeys ticketKeys = new TicketKeys(key, List.of(key));
  private final ServerCodec server = new ServerCodec();
  private final ClientCodec client = new ClientCodec();
  private final Ticket ticket =
      server.issueTicket(key, TOKEN_HASH, InetAddress.getLoopbackAddress());
  private final MessageKeys keys = new MessageKeys(ticket.secret(), "cluster", "server");
  private final byte[] plaintext = new byte[Datagrams.MAX_BYTES];

  @Test
  void derivesTheFirstTestVectorOfRfc5869() {
    HexFormat hex = HexFormat.of();
    assertThat(
            Hkdf.deriveBytes(
                hex.parseHex("000102030405060708090a0b0c"),
                hex.parseHex("0b".repeat(22)),
                hex.parseHex("f0f1f2f3f4f5f6f7f8f9"),
                42))
        .asHexString()
        .isEqualToIgnoringCase(
            "3cb25f25faacd57a90434f64d0362f2a2d2d0a90cf1a5a4c5db02d56ecc4c5bf34007208d5b887185865");
  }

  @Test
  void anotherServerProcessOpensTheTicketAndTheRequest() {
    byte[] request = createRequest();
    ServerCodec other = new ServerCodec();

    TicketClaims claims = other.openTicket(ticketKeys, request);

    assertThat(claims.tokenHash()).isEqualTo(TOKEN_HASH);
    assertThat(claims.address())
        .isEqualTo(TicketClaims.encodeAddress(InetAddress.getLoopbackAddress()));
    MessageKeys derived = new MessageKeys(claims.secret(), "cluster", "server");
    int length = other.openRequest(derived, request, request.length, plaintext);
    assertThat(Arrays.copyOf(plaintext, length)).isEqualTo(FRAMES);
    assertThat(other.openTicket(TicketKeys.NONE, request)).isNull();
  }

  @Test
  void rejectsEveryFlippedBitAndEveryTruncation() {
    byte[] request = createRequest();
    byte[] reply = createReply(1);
    assertThat(isAcceptedRequest(request, request.length)).isTrue();
    assertThat(isAcceptedReply(reply, reply.length)).isTrue();
    for (int bit = 0; bit < request.length * Byte.SIZE; bit++) {
      assertThat(isAcceptedRequest(flipBit(request, bit), request.length)).isFalse();
      assertThat(isAcceptedRequest(request, bit / Byte.SIZE)).isFalse();
    }
    for (int bit = 0; bit < reply.length * Byte.SIZE; bit++) {
      assertThat(isAcceptedReply(flipBit(reply, bit), reply.length)).isFalse();
      assertThat(isAcceptedReply(reply, bit / Byte.SIZE)).isFalse();
    }
  }

  @Test
  void requestIsValidForOneServerOfOneCluster() {
    byte[] request = createRequest();
    for (MessageKeys other :
        List.of(
            new MessageKeys(ticket.secret(), "cluster", "other"),
            new MessageKeys(ticket.secret(), "other", "server"),
            new MessageKeys(ticket.secret(), "clusters", "erver"))) {
      assertThat(server.openRequest(other, request, request.length, plaintext))
          .isEqualTo(ServerCodec.INVALID);
    }
    assertThat(keys.requestKey).isNotEqualTo(keys.replyKey);
  }

  @Test
  void repeatsNoNonce() {
    Set<String> replyNonces = new HashSet<>();
    for (int index = 1; index <= 200; index++) {
      assertThat(Datagrams.getCounter(createRequest())).isEqualTo(index);
      replyNonces.add(
          HexFormat.of()
              .formatHex(
                  createReply(1), Datagrams.REPLY_NONCE_OFFSET, Datagrams.REPLY_HEADER_BYTES));
    }
    assertThat(replyNonces).hasSize(200);
  }

  @Test
  void hintEchoesTheCounterAndTheTagOfItsRequest() {
    byte[] request = createRequest();
    byte[] hint = new byte[Datagrams.HINT_BYTES];

    Datagrams.writeHint(request, request.length, hint);

    assertThat(Datagrams.isHint(hint, hint.length)).isTrue();
    assertThat(Datagrams.isRequest(hint, hint.length)).isFalse();
    assertThat(Datagrams.getCounter(hint)).isEqualTo(Datagrams.getCounter(request));
    assertThat(Datagrams.copyTag(hint, hint.length))
        .isEqualTo(Datagrams.copyTag(request, request.length));
  }

  private byte[] createRequest() {
    byte[] datagram = new byte[Datagrams.MAX_BYTES];
    return Arrays.copyOf(
        datagram, client.sealRequest(ticket, keys, FRAMES, FRAMES.length, datagram));
  }

  private byte[] createReply(long counter) {
    byte[] datagram = new byte[Datagrams.MAX_BYTES];
    return Arrays.copyOf(
        datagram, server.sealReply(keys, counter, FRAMES, 0, FRAMES.length, datagram));
  }

  private boolean isAcceptedRequest(byte[] datagram, int length) {
    return Datagrams.isRequest(datagram, length)
        && server.openRequest(keys, datagram, length, plaintext) != ServerCodec.INVALID;
  }

  private boolean isAcceptedReply(byte[] datagram, int length) {
    return Datagrams.isReply(datagram, length)
        && client.openReply(keys, datagram, length, plaintext) != ClientCodec.INVALID;
  }

  private static byte[] flipBit(byte[] bytes, int bit) {
    byte[] flipped = bytes.clone();
    flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    return flipped;
  }
}

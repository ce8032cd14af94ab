package io.flipstore.protocol.datagram;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import javax.crypto.SecretKey;

/**
 * The keys of the datagrams between one ticket's holder and one server. A datagram is therefore
 * valid for one server of one cluster, in one direction. Immutable.
 */
public final class MessageKeys {
  private static final byte[] SALT = "flipstore datagram 1".getBytes(UTF_8);

  final SecretKey requestKey;
  final SecretKey replyKey;

  /**
   * Expands {@code secret} to 64 bytes, of which the first half encrypts requests. The HKDF info is
   * each id in UTF-8, after its length as an i32.
   */
  public MessageKeys(byte[] secret, String clusterId, String serverId) {
    byte[] cluster = clusterId.getBytes(UTF_8);
    byte[] server = serverId.getBytes(UTF_8);
    byte[] info =
        ByteBuffer.allocate(2 * Integer.BYTES + cluster.length + server.length)
            .putInt(cluster.length)
            .put(cluster)
            .putInt(server.length)
            .put(server)
            .array();
    byte[] keys = Hkdf.deriveBytes(SALT, secret, info, 2 * AesGcm.KEY_BYTES);
    requestKey = AesGcm.createKey(keys, 0);
    replyKey = AesGcm.createKey(keys, AesGcm.KEY_BYTES);
  }
}

package io.flipstore.protocol.datagram;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HKDF with SHA-256 (RFC 5869), which Java 17 lacks. */
final class Hkdf {
  private static final String ALGORITHM = "HmacSHA256";

  private Hkdf() {}

  static byte[] deriveBytes(byte[] salt, byte[] secret, byte[] info, int length) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(salt, ALGORITHM));
      mac.init(new SecretKeySpec(mac.doFinal(secret), ALGORITHM));
      byte[] output = new byte[length];
      byte[] block = {};
      for (int offset = 0, blockNumber = 1; offset < length; offset += block.length) {
        mac.update(block);
        mac.update(info);
        mac.update((byte) blockNumber++);
        block = mac.doFinal();
        System.arraycopy(block, 0, output, offset, Math.min(block.length, length - offset));
      }
      return output;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java runtime must provide " + ALGORITHM, e);
    }
  }
}

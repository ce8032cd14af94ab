package io.flipstore.protocol.datagram;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM on messages whose first {@code headerBytes} stay in plaintext and are authenticated.
 * The ciphertext and the tag follow the header. Not thread-safe.
 */
final class AesGcm {
  static final int KEY_BYTES = 32;
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;
  static final int INVALID = -1;

  private static final String ALGORITHM = "AES/GCM/NoPadding";

  // A cipher keeps the schedule of its last key, and the two directions have different keys.
  private final Cipher encryptor = createCipher();
  private final Cipher decryptor = createCipher();

  static SecretKey createKey(byte[] bytes, int offset) {
    return new SecretKeySpec(bytes, offset, KEY_BYTES, "AES");
  }

  static GCMParameterSpec createNonce(byte[] bytes, int offset) {
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, bytes, offset, NONCE_BYTES);
  }

  /** Appends the ciphertext to the header in {@code message}, and returns the message's length. */
  int sealMessage(
      SecretKey key,
      GCMParameterSpec nonce,
      byte[] plaintext,
      int offset,
      int length,
      byte[] message,
      int headerBytes) {
    try {
      encryptor.init(Cipher.ENCRYPT_MODE, key, nonce);
      encryptor.updateAAD(message, 0, headerBytes);
      return headerBytes + encryptor.doFinal(plaintext, offset, length, message, headerBytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot encrypt a message of " + length + " bytes", e);
    }
  }

  /** Returns the length of the plaintext, or {@link #INVALID} if the tag does not match. */
  int openMessage(
      SecretKey key,
      GCMParameterSpec nonce,
      byte[] message,
      int headerBytes,
      int length,
      byte[] plaintext) {
    try {
      decryptor.init(Cipher.DECRYPT_MODE, key, nonce);
      decryptor.updateAAD(message, 0, headerBytes);
      return decryptor.doFinal(message, headerBytes, length - headerBytes, plaintext, 0);
    } catch (AEADBadTagException e) {
      return INVALID;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot decrypt a message of " + length + " bytes", e);
    }
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java runtime must provide " + ALGORITHM, e);
    }
  }
}

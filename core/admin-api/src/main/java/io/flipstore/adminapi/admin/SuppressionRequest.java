package io.flipstore.adminapi.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.protocol.Limits;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys to suppress or unsuppress: either in the request, or already applied to a list that the
 * caller has uploaded to the bucket.
 *
 * @param keys as text, which is encoded in UTF-8
 */
public record SuppressionRequest(
    List<String> keys, List<String> base64Keys, @Nullable Upload upload) {
  public static final int MAX_KEY_COUNT = 10_000;
  public static final int MAX_BODY_BYTES = 1 << 20;

  /** The digests of the table's newest list, which is empty if it has none, and of the new one. */
  public record Upload(String baseDigest, String digest) {
    public Upload {
      if (baseDigest == null || digest == null) {
        throw new IllegalArgumentException("upload needs base_digest and digest");
      }
    }
  }

  public SuppressionRequest {
    keys = requireNonNullElse(keys, List.of());
    base64Keys = requireNonNullElse(base64Keys, List.of());
    int keyCount = keys.size() + base64Keys.size();
    if ((keyCount == 0) == (upload == null) || keyCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "Expected either upload, or 1 to %d elements in keys and base64_keys, but there are %d"
              .formatted(MAX_KEY_COUNT, keyCount));
    }
  }

  public static SuppressionRequest fromKeys(List<byte[]> keys) {
    return new SuppressionRequest(
        List.of(), keys.stream().map(Base64.getEncoder()::encodeToString).toList(), null);
  }

  /** Throws {@link IllegalArgumentException} for an element that no table can have as a key. */
  public List<byte[]> decodeKeys() {
    List<byte[]> decoded = new ArrayList<>();
    for (String key : keys) {
      if (key == null || !UTF_8.newEncoder().canEncode(key)) {
        throw new IllegalArgumentException("keys has an element that is not Unicode text");
      }
      decoded.add(checkKey(key.getBytes(UTF_8)));
    }
    for (String key : base64Keys) {
      decoded.add(checkKey(decodeBase64(requireNonNullElse(key, ""))));
    }
    return decoded;
  }

  /** An empty key is far more likely an unset variable than a table's key. */
  public static byte[] checkKey(byte[] key) {
    if (key.length == 0 || key.length > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "A key has %d bytes, expected 1 to %d".formatted(key.length, Limits.MAX_KEY_BYTES));
    }
    return key;
  }

  /** The error does not quote the key. */
  public static byte[] decodeBase64(String key) {
    try {
      return Base64.getDecoder().decode(key);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("A key is not valid Base64", e);
    }
  }

  /** Keeps the keys out of logs. */
  @Override
  public String toString() {
    return "SuppressionRequest[keyCount=%d, upload=%s]"
        .formatted(keys.size() + base64Keys.size(), upload);
  }
}

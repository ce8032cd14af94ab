package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.flipstore.client.LookupResult;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The JSON form of a batch's results, for the HTTP gateway and {@code flipstore get}. */
public record ResultDocument(String table, long version, List<KeyResult> results) {
  /** How bytes are represented as text. */
  public enum Encoding {
    UTF8,
    BASE64;

    /** Returns the bytes of {@code key}, or throws {@link IllegalArgumentException}. */
    public byte[] decodeKey(String key) {
      if (this == BASE64) {
        return Base64.getDecoder().decode(key);
      }
      // getBytes would replace an unpaired surrogate with '?', which is a different key.
      if (key.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
        throw new IllegalArgumentException("A key contains an unpaired UTF-16 surrogate");
      }
      return key.getBytes(UTF_8);
    }

    /** Returns false if {@code value} is represented as Base64. */
    boolean keepsAsText(byte[] value) {
      return this == UTF8 && ByteBufUtil.isText(Unpooled.wrappedBuffer(value), UTF_8);
    }
  }

  /**
   * The result for one key.
   *
   * @param value null if the key is absent
   * @param encoding present only if {@code value} is Base64
   */
  public record KeyResult(
      String key,
      @Nullable String value,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Encoding encoding) {}

  /** Pairs a non-empty batch with its results. A value that is not valid UTF-8 is always Base64. */
  public static ResultDocument create(
      String table, List<String> keys, List<LookupResult> results, Encoding encoding) {
    return new ResultDocument(
        table,
        results.getFirst().version(),
        IntStream.range(0, keys.size())
            .mapToObj(index ->
                encodeResult(
                    keys.get(index),
                    results.get(index).isPresent() ? results.get(index).value() : null,
                    encoding))
            .toList());
  }

  /** Returns the result for {@code value}, which is null if the key is absent. */
  public static KeyResult encodeResult(String key, byte @Nullable [] value, Encoding encoding) {
    if (value == null) {
      return new KeyResult(key, null, null);
    }

    return encoding.keepsAsText(value)
        ? new KeyResult(key, new String(value, UTF_8), null)
        : new KeyResult(key, Base64.getEncoder().encodeToString(value), Encoding.BASE64);
  }
}

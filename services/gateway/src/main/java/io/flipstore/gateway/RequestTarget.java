package io.flipstore.gateway;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The undecoded path and query of an HTTP request. The path is never normalized. */
record RequestTarget(String path, String query) {
  private static final String MIN_VERSION = "min_version";

  static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    return queryIndex < 0
        ? new RequestTarget(uri, "")
        : new RequestTarget(uri.substring(0, queryIndex), uri.substring(queryIndex + 1));
  }

  /**
   * Returns the {@code min_version} parameter. Any other parameter is an error, since it is either
   * a misspelled token or the rest of a key with an unencoded question mark.
   */
  @Nullable String findMinVersion() {
    if (query.isEmpty()) {
      return null;
    }
    Map<String, List<String>> parameters = new QueryStringDecoder(query, false).parameters();
    List<String> values = parameters.get(MIN_VERSION);
    if (values == null || values.size() > 1 || parameters.size() > 1) {
      throw new IllegalArgumentException(
          "The query may contain only one parameter, " + MIN_VERSION);
    }
    return values.getFirst();
  }

  /** Decodes percent escapes once, to bytes. A plus sign and a slash stand for themselves. */
  static byte[] decodeKey(String encoded) {
    byte[] key = new byte[encoded.length()];
    int length = 0;
    int index = 0;
    while (index < encoded.length()) {
      if (encoded.charAt(index) != '%') {
        key[length++] = (byte) encoded.charAt(index++);
      } else if (index + 2 < encoded.length()
          && HexFormat.isHexDigit(encoded.charAt(index + 1))
          && HexFormat.isHexDigit(encoded.charAt(index + 2))) {
        key[length++] = (byte) HexFormat.fromHexDigits(encoded, index + 1, index + 3);
        index += 3;
      } else {
        throw new IllegalArgumentException(
            "Invalid percent escape at index " + index + " of the key");
      }
    }
    return length == key.length ? key : Arrays.copyOf(key, length);
  }
}

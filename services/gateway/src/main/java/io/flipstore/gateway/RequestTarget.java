package io.flipstore.gateway;

import io.flipstore.protocol.Durations;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The undecoded path and query of an HTTP request. The path is never normalized. */
record RequestTarget(String path, String query) {
  private static final String MIN_VERSION = "min_version";
  private static final String VERSION = "version";
  private static final String TIMEOUT = "timeout";
  private static final String FIELDS = "fields";
  private static final String CHAIN = "chain";
  private static final List<String> PARAMETERS =
      List.of(MIN_VERSION, VERSION, TIMEOUT, FIELDS, CHAIN);

  static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    return queryIndex < 0
        ? new RequestTarget(uri, "")
        : new RequestTarget(uri.substring(0, queryIndex), uri.substring(queryIndex + 1));
  }

  VersionRange parseVersions(Backend backend) {
    String exactVersion = findParameter(VERSION);
    String minVersion = findParameter(MIN_VERSION);
    if (exactVersion != null && minVersion != null) {
      throw new IllegalArgumentException(
          "The query may contain " + VERSION + " or " + MIN_VERSION + ", not both");
    }
    return exactVersion == null
        ? backend.parseMinVersion(minVersion)
        : Backend.parseExactVersion(exactVersion);
  }

  @Nullable Duration findTimeout() {
    String text = findParameter(TIMEOUT);
    return text == null ? null : Durations.parse(text);
  }

  @Nullable List<String> findFields() {
    return findList(FIELDS);
  }

  /** Returns the tables that follow the one in the path. */
  @Nullable List<String> findChainedTables() {
    return findList(CHAIN);
  }

  /** Splits after decoding, because most HTTP clients encode the commas. */
  private @Nullable List<String> findList(String name) {
    String text = findParameter(name);
    List<String> items = text == null ? null : List.of(text.split(",", -1));
    if (items != null && items.contains("")) {
      throw new IllegalArgumentException(name + " must be a list of names, separated by commas");
    }
    return items;
  }

  /**
   * An unknown parameter is an error, since it is either a misspelled token or the rest of a key
   * with an unencoded question mark.
   */
  private @Nullable String findParameter(String name) {
    if (query.isEmpty()) {
      return null;
    }
    Map<String, List<String>> parameters = new QueryStringDecoder(query, false).parameters();
    if (!PARAMETERS.containsAll(parameters.keySet())
        || parameters.values().stream().anyMatch(values -> values.size() > 1)) {
      throw new IllegalArgumentException(
          "The query may contain only " + String.join(", ", PARAMETERS) + ", once each");
    }
    List<String> values = parameters.get(name);
    return values == null ? null : values.getFirst();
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

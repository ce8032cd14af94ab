package io.flipstore.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the text that starts the common members of JSON values, at any depth. A wrong guess costs
 * only space, so the values need not be valid JSON.
 */
final class MemberPrefixes {
  /** From the separator to the opening quote of a string. */
  private static final Pattern PREFIX = Pattern.compile("[{,] ?\"[^\"]{0,200}+\": ?\"?");

  private static final int MIN_COUNT = 4;
  private static final int MAX_VALUES_PER_OCCURRENCE = 200;

  private MemberPrefixes() {}

  /** Returns at most {@code maxCount} prefixes, the most frequent first. */
  static List<byte[]> findPrefixes(List<byte[]> values, int maxCount) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (byte[] value : values) {
      if (value.length > 0 && (value[0] == '{' || value[0] == '[')) {
        Matcher matcher = PREFIX.matcher(new String(value, ISO_8859_1));
        while (matcher.find()) {
          counts.merge(matcher.group(), 1, Integer::sum);
        }
      }
    }
    int minCount = Math.max(MIN_COUNT, values.size() / MAX_VALUES_PER_OCCURRENCE);
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() >= minCount)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(maxCount)
        .map(entry -> entry.getKey().getBytes(ISO_8859_1))
        .toList();
  }
}

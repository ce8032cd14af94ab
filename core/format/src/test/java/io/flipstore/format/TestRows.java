package io.flipstore.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded keys and values of the shapes that tables commonly have. */
final class TestRows {
  private static final String ID_SYMBOLS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";

  private TestRows() {}

  static byte[] generateCookie(SplittableRandom random) {
    return Base64.getUrlEncoder().withoutPadding().encode(TestRecords.generateBytes(random, 16));
  }

  static byte[] generateUuid(SplittableRandom random) {
    return new UUID(random.nextLong(), random.nextLong()).toString().getBytes(UTF_8);
  }

  static byte[] generateId(SplittableRandom random) {
    return generateIdText(random).getBytes(UTF_8);
  }

  static byte[] generateAudience(SplittableRandom random) {
    return ("audience:in-market/automotive/tier-" + random.nextInt(10, 74) + "/consent=granted")
        .getBytes(UTF_8);
  }

  /** Returns up to 15 ascending numbers, of which the lowest are the most common. */
  static byte[] generateSegments(SplittableRandom random) {
    return IntStream.range(0, random.nextInt(1, 16))
        .map(unused -> 10_000 + (int) StrictMath.pow(5001, random.nextDouble()))
        .sorted()
        .distinct()
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","))
        .getBytes(UTF_8);
  }

  /** Returns a JSON object with identifiers, categories, numbers and a nullable member. */
  static byte[] generateProfile(SplittableRandom random) {
    return ("{\"person_id\":\""
            + generateIdText(random)
            + "\",\"country\":\""
            + List.of("US", "GB", "DE", "FR").get(random.nextInt(4))
            + "\",\"device_type\":"
            + List.of("\"desktop\"", "\"mobile\"", "\"télé\"", "null").get(random.nextInt(4))
            + ",\"last_seen\":"
            + (1_790_000_000 + random.nextInt(1 << 20))
            + ",\"consent_gdpr\":"
            + random.nextBoolean()
            + "}")
        .getBytes(UTF_8);
  }

  /** Returns an object with {@code columnCount} members, each present with that probability. */
  static byte[] generateColumns(SplittableRandom random, int columnCount, double probability) {
    return IntStream.range(0, columnCount)
        .filter(unused -> random.nextDouble() < probability)
        .mapToObj(column -> "\"feature_column_" + column + "\":" + random.nextInt(16))
        .collect(Collectors.joining(",", "{", "}"))
        .getBytes(UTF_8);
  }

  private static String generateIdText(SplittableRandom random) {
    StringBuilder id = new StringBuilder();
    random.ints(16, 0, ID_SYMBOLS.length()).forEach(index -> id.append(ID_SYMBOLS.charAt(index)));
    return id.toString();
  }
}

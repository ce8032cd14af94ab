package io.flipstore.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Seeded records, hashed for {@link InMemoryPartition#SPEC}. */
final class TestRecords {
  private TestRecords() {}

  static List<HashedRecord> generateRecords(
      int count,
      Function<SplittableRandom, byte[]> keys,
      Function<SplittableRandom, byte[]> values) {
    SplittableRandom random = new SplittableRandom(count);
    List<HashedRecord> records = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      records.add(InMemoryPartition.createRecord(keys.apply(random), values.apply(random)));
    }
    return records;
  }

  /** Returns two blocks of packed, raw, empty and out-of-line records. */
  static List<HashedRecord> generateRecordsOfEveryKind() {
    List<HashedRecord> records =
        generateRecords(
            150,
            random -> generateHex(random, 8),
            random -> generateHex(random, random.nextInt(50)));
    records.addAll(
        generateRecords(
            1, random -> generateBytes(random, 9), random -> generateBytes(random, 1100)));
    records.addAll(
        generateRecords(2, random -> generateHex(random, 9), random -> generateHex(random, 600)));
    records.addAll(
        generateRecords(
            3, random -> generateBytes(random, 20), random -> generateBytes(random, 30)));
    records.add(InMemoryPartition.createRecord(new byte[0], new byte[0]));
    return records;
  }

  /** Returns two blocks of compressed, raw, empty and out-of-line records. */
  static List<HashedRecord> generateCompressibleRecordsOfEveryKind() {
    List<HashedRecord> records =
        generateRecords(150, random -> generateHex(random, 8), TestRows::generateProfile);
    records.addAll(
        generateRecords(
            1, random -> generateBytes(random, 9), random -> generateBytes(random, 1100)));
    records.addAll(
        generateRecords(2, random -> generateHex(random, 510), TestRows::generateProfile));
    records.addAll(
        generateRecords(
            3, random -> generateBytes(random, 20), random -> generateBytes(random, 30)));
    records.add(
        InMemoryPartition.createRecord(
            "escapes".getBytes(UTF_8),
            "{\"person_id\":\"?\",\"consent_gdpr\":true}".getBytes(UTF_8)));
    records.add(InMemoryPartition.createRecord(new byte[0], new byte[0]));
    return records;
  }

  /** Returns a dictionary for {@link TestRows#generateProfile}. */
  static ValueDictionary trainDictionary() {
    return DictionaryTrainer.trainDictionary(
        generateRecords(500, TestRows::generateId, TestRows::generateProfile).stream()
            .map(HashedRecord::getValue)
            .toList(),
        500);
  }

  static byte[] generateBytes(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  static byte[] generateHex(SplittableRandom random, int byteCount) {
    return HexFormat.of().formatHex(generateBytes(random, byteCount)).getBytes(UTF_8);
  }
}

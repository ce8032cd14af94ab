package io.flipstore.format;

import static io.flipstore.format.InMemoryPartition.SPEC;
import static io.flipstore.format.TestRecords.generateBytes;
import static io.flipstore.format.TestRecords.generateRecords;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.flipstore.protocol.BuildId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ValueDictionaryTest {
  private static final int RECORD_COUNT = 20_000;
  private static final PartitionSpec NEXT_SPEC =
      new PartitionSpec(new BuildId(0x5678), SPEC.hashSeed(), 0, 1);

  @Test
  void commonShapesMeetTheSizeGoals() throws IOException {
    assertThat(measureRecordBytes(TestRows::generateCookie, TestRows::generateAudience))
        .isLessThan(20);
    assertThat(measureRecordBytes(TestRows::generateUuid, TestRows::generateSegments))
        .isLessThan(33);
    // The key takes 17 bytes, and the value has 15 bytes of entropy.
    assertThat(measureRecordBytes(TestRows::generateCookie, TestRows::generateProfile))
        .isLessThan(37);
  }

  @Test
  void namesOfOptionalMembersTakeLittleSpace() throws IOException {
    assertThat(
            measureRecordBytes(
                TestRows::generateCookie, random -> TestRows.generateColumns(random, 60, 0.2)))
        .isLessThan(45);
  }

  @Test
  void rowOfSeveralKilobytesTakesOneRead() throws IOException {
    List<HashedRecord> records =
        generateRecords(
            1000, TestRows::generateCookie, random -> TestRows.generateColumns(random, 400, 1));
    InMemoryPartition partition = writePartition(records);
    PartitionReader reader = partition.openReader();
    partition.readCount = 0;

    assertThat(reader.get(records.get(0).getKey())).hasSizeGreaterThan(8000);
    assertThat(partition.readCount).isOne();
    assertRoundTrip(partition, records);
  }

  @Test
  void tablesThatWouldGainLittleKeepFormatOne() {
    List<List<HashedRecord>> tables =
        List.of(
            generateRecords(RECORD_COUNT, TestRows::generateCookie, TestRows::generateId),
            generateRecords(RECORD_COUNT, TestRows::generateUuid, TestRows::generateUuid),
            generateRecords(
                RECORD_COUNT, TestRows::generateId, random -> generateBytes(random, 34)),
            generateRecords(RECORD_COUNT, TestRows::generateId, random -> new byte[0]),
            generateRecords(20, TestRows::generateId, random -> new byte[20_000]),
            generateRecords(10, TestRows::generateId, TestRows::generateProfile),
            List.of());
    for (List<HashedRecord> records : tables) {
      assertThat(chooseDictionary(records, ValueDictionary.NONE).getFormatVersion()).isOne();
    }
  }

  @Test
  void valuesUnlikeTheSampleReadBackUnchanged() throws IOException {
    List<HashedRecord> records =
        generateRecords(
            RECORD_COUNT,
            TestRows::generateCookie,
            random -> {
              byte[] value = TestRows.generateProfile(random);
              for (int count = random.nextInt(4); count > 0; count--) {
                value[random.nextInt(value.length)] = (byte) random.nextInt();
              }
              return Arrays.copyOfRange(
                  value, random.nextInt(2) * random.nextInt(20), random.nextInt(20, 150));
            });
    for (int length : new int[] {0, 1, 2, 1024, 16_383, 16_384, 16_385}) {
      byte[] value = "\"mobile\",".repeat(2000).substring(0, length).getBytes(UTF_8);
      records.add(InMemoryPartition.createRecord(("length" + length).getBytes(UTF_8), value));
    }

    assertRoundTrip(InMemoryPartition.of(SPEC, records, TestRecords.trainDictionary()), records);
    assertRoundTrip(writePartition(records), records);
  }

  @Test
  void sampleThatNeedsTooManySymbolsGivesValidDictionary() throws IOException {
    List<HashedRecord> records =
        generateRecords(
            600,
            TestRows::generateId,
            random -> {
              byte[] value = TestRows.generateColumns(random, 1500, 0.1);
              for (int index = 1; index < value.length; index++) {
                value[index] = value[index - 1] == ':' ? (byte) random.nextInt() : value[index];
              }
              return value;
            });

    assertRoundTrip(writePartition(records), records);
  }

  @Test
  void contentDigestDoesNotDependOnTheFormat() throws IOException {
    List<HashedRecord> records = generateProfiles();
    PartitionInfo compressed = writePartition(records).info;
    PartitionInfo packed = InMemoryPartition.of(records).info;

    assertThat(compressed.sizeBytes()).isLessThan(packed.sizeBytes() / 2);
    assertThat(compressed.contentDigest()).isNotNull().isEqualTo(packed.contentDigest());
    assertThat(compressed.rawBytes()).isEqualTo(packed.rawBytes());
  }

  @Test
  void dictionaryDoesNotDependOnTheOrderOrDivisionOfTheRecords() {
    List<HashedRecord> records = generateProfiles();
    ValueDictionary expected = chooseDictionary(records, ValueDictionary.NONE);
    Collections.shuffle(records, new Random(1));
    ValueSample merged =
        createSample(records.subList(0, 100)).merge(createSample(records.subList(100, 15_000)));
    merged.merge(createSample(records.subList(15_000, RECORD_COUNT)));

    assertThat(DictionarySelector.chooseDictionary(merged, RECORD_COUNT, ValueDictionary.NONE))
        .isEqualTo(expected)
        .isNotEqualTo(ValueDictionary.NONE);
  }

  @Test
  void inheritedDictionaryKeepsThePatchSmall() throws IOException {
    List<HashedRecord> records = generateProfiles();
    InMemoryPartition base = writePartition(records);
    ValueDictionary inherited = base.loadIndex().getDictionary();
    List<HashedRecord> changed = new ArrayList<>(records.subList(RECORD_COUNT / 25, RECORD_COUNT));
    changed.addAll(
        generateRecords(RECORD_COUNT / 25, TestRows::generateCookie, TestRows::generateProfile));
    assertThat(chooseDictionary(changed, ValueDictionary.NONE)).isNotEqualTo(inherited);

    PatchFixture fixture =
        new PatchFixture(
            base, InMemoryPartition.of(NEXT_SPEC, changed, chooseDictionary(changed, inherited)));

    assertThat(fixture.getSizeRatio()).isLessThan(0.08);
    assertArrayEquals(fixture.target.bytes, fixture.applyPatch(fixture.patch, 1000));
  }

  @Test
  void inheritedDictionaryKeepsNoTextOfDeletedRows() throws IOException {
    List<HashedRecord> remaining = generateProfiles();
    List<HashedRecord> records = new ArrayList<>(remaining);
    byte[] deletedValue = "{\"jane.doe\":1,\"email\":\"jd@example.com\"}".getBytes(UTF_8);
    records.addAll(generateRecords(400, TestRows::generateCookie, unused -> deletedValue));
    InMemoryPartition base = writePartition(records);
    ValueDictionary dictionary = chooseDictionary(remaining, base.loadIndex().getDictionary());

    PatchFixture fixture =
        new PatchFixture(base, InMemoryPartition.of(NEXT_SPEC, remaining, dictionary));

    assertThat(new String(base.bytes, ISO_8859_1)).contains("jane.doe", "jd@ex");
    assertThat(new String(fixture.target.bytes, ISO_8859_1)).doesNotContain("jane", "jd@", ".com");
    assertThat(fixture.getSizeRatio()).isLessThan(0.05);
    assertRoundTrip(fixture.target, remaining);
    assertRoundTrip(InMemoryPartition.of(SPEC, records, dictionary), records);
  }

  @Test
  void patchCopiesTheDictionaryFromTheBase() throws IOException {
    List<HashedRecord> records = generateProfiles();
    ValueDictionary dictionary = chooseDictionary(records, ValueDictionary.NONE);
    List<HashedRecord> fewRecords = records.subList(0, 100);

    PatchFixture fixture =
        new PatchFixture(
            InMemoryPartition.of(SPEC, fewRecords, dictionary),
            InMemoryPartition.of(NEXT_SPEC, fewRecords, dictionary));

    assertThat(fixture.patch.length).isLessThan(dictionary.getSerializedBytes() / 2);
    assertArrayEquals(fixture.target.bytes, fixture.applyPatch(fixture.patch, 1000));
  }

  @Test
  void inheritedDictionaryIsReplacedWhenTheValuesChangeTheirShape() {
    ValueDictionary inherited = chooseDictionary(generateProfiles(), ValueDictionary.NONE);
    List<HashedRecord> audiences =
        generateRecords(RECORD_COUNT, TestRows::generateCookie, TestRows::generateAudience);
    List<HashedRecord> uuids =
        generateRecords(RECORD_COUNT, TestRows::generateCookie, TestRows::generateUuid);

    assertThat(chooseDictionary(audiences, inherited))
        .isEqualTo(chooseDictionary(audiences, ValueDictionary.NONE));
    assertThat(chooseDictionary(uuids, inherited)).isEqualTo(ValueDictionary.NONE);
  }

  @Test
  void filesOfOneBuildShareOneDictionaryInMemory() throws IOException {
    InMemoryPartition partition = writePartition(generateProfiles());

    assertThat(partition.loadIndex().getDictionary())
        .isSameAs(partition.loadIndex().getDictionary());
  }

  /** The first release with format 2 wrote the file. Never regenerate it. */
  @Test
  void storedFileOfFormatTwoStaysReadable() throws IOException {
    List<HashedRecord> records = TestRecords.generateCompressibleRecordsOfEveryKind();
    try (InputStream file = getClass().getResourceAsStream("/format-2.partition")) {
      InMemoryPartition stored =
          InMemoryPartition.of(records).withBytes(requireNonNull(file).readAllBytes());

      assertThat(stored.loadIndex().getDictionary().getFormatVersion()).isEqualTo(2);
      assertRoundTrip(stored, records);
    }
  }

  private static List<HashedRecord> generateProfiles() {
    return generateRecords(RECORD_COUNT, TestRows::generateCookie, TestRows::generateProfile);
  }

  private static double measureRecordBytes(
      Function<SplittableRandom, byte[]> keys, Function<SplittableRandom, byte[]> values)
      throws IOException {
    List<HashedRecord> records = generateRecords(RECORD_COUNT, keys, values);
    InMemoryPartition partition = writePartition(records);
    assertRoundTrip(partition, records);
    return (double) partition.bytes.length / RECORD_COUNT;
  }

  private static InMemoryPartition writePartition(List<HashedRecord> records) throws IOException {
    ValueDictionary dictionary = chooseDictionary(records, ValueDictionary.NONE);
    assertThat(dictionary.getFormatVersion()).isEqualTo(2);
    return InMemoryPartition.of(SPEC, records, dictionary);
  }

  private static ValueDictionary chooseDictionary(
      List<HashedRecord> records, ValueDictionary inherited) {
    return DictionarySelector.chooseDictionary(createSample(records), records.size(), inherited);
  }

  private static ValueSample createSample(List<HashedRecord> records) {
    ValueSample sample = new ValueSample();
    for (HashedRecord record : records) {
      int keyLength = record.getKey().length;
      int valueLength = record.getValue().length;
      byte[] source = Arrays.copyOf(record.getKey(), keyLength + valueLength);
      System.arraycopy(record.getValue(), 0, source, keyLength, valueLength);
      sample.offer(record.getHash(), source, 0, keyLength, valueLength);
    }
    return sample;
  }

  /** Reads every record by its key, and then all of them in one scan. */
  private static void assertRoundTrip(InMemoryPartition partition, List<HashedRecord> records)
      throws IOException {
    PartitionReader reader = partition.openReader();
    for (HashedRecord record : records) {
      assertArrayEquals(record.getValue(), reader.get(record.getKey()));
    }
    try (PartitionScanner scanner =
        new PartitionScanner(
            (offset, length) ->
                new ByteArrayInputStream(partition.bytes, (int) offset, (int) length),
            reader.getIndex(),
            partition.info)) {
      for (HashedRecord record : records.stream().sorted(HashedRecord.FILE_ORDER).toList()) {
        assertArrayEquals(record.getValue(), requireNonNull(scanner.readRecord()).getValue());
      }
      assertThat(scanner.readRecord()).isNull();
    }
  }
}

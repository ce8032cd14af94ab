package io.flipstore.format;

import static io.flipstore.format.InMemoryPartition.createRecord;
import static io.flipstore.format.TestRecords.generateBytes;
import static io.flipstore.format.TestRecords.generateHex;
import static io.flipstore.format.TestRecords.generateRecords;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PatchTest {
  enum Shape {
    BINARY(random -> generateBytes(random, 16), random -> generateBytes(random, 34)),
    TINY(random -> generateBytes(random, 5), random -> generateBytes(random, 4)),
    HEX(random -> generateHex(random, 16), random -> generateHex(random, 20)),
    VARIABLE(
        random -> generateHex(random, random.nextInt(8, 20)),
        random -> generateBytes(random, random.nextInt(100))),
    OUT_OF_LINE(
        random -> generateHex(random, 16),
        random -> generateHex(random, random.nextInt(100, 1500)));

    // The functions are stateless.
    @SuppressWarnings("ImmutableEnumChecker")
    final Function<SplittableRandom, byte[]> keys;

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<SplittableRandom, byte[]> values;

    Shape(Function<SplittableRandom, byte[]> keys, Function<SplittableRandom, byte[]> values) {
      this.keys = keys;
      this.values = values;
    }
  }

  private final SplittableRandom random = new SplittableRandom(-1);

  @ParameterizedTest
  @EnumSource
  void eightPercentOfChangedRowsCostUnderTenPercentOfTheFile(Shape shape) throws IOException {
    List<HashedRecord> records = generateRecords(10_000, shape.keys, shape.values);

    PatchFixture fixture = new PatchFixture(records, changeRecords(records, shape, 0.08));

    assertRoundTrip(fixture, 4096);
    assertThat(fixture.getSizeRatio()).isLessThan(0.10);
  }

  @ParameterizedTest
  @EnumSource
  void stopsEarlyIfEveryValueChanges(Shape shape) throws IOException {
    List<HashedRecord> records = generateRecords(20_000, shape.keys, shape.values);

    PatchFixture fixture =
        new PatchFixture(
            records,
            records.stream()
                .map(record -> createRecord(record.getKey(), shape.values.apply(random)))
                .toList());

    assertThat(fixture.isEncoded).isFalse();
    assertThat(fixture.readBaseBytes)
        .isLessThanOrEqualTo(128 * 1024)
        .isLessThan(fixture.base.bytes.length);
  }

  @Test
  void rebuildsRandomChangesThroughBuffersOfAnySize() throws IOException {
    int encodedCount = 0;
    for (int count = 0; count < 300; count++) {
      Shape shape = Shape.values()[count % Shape.values().length];
      List<HashedRecord> records = TestRecords.generateRecordsOfEveryKind();
      records.addAll(generateRecords(200 + count, shape.keys, shape.values));

      PatchFixture fixture =
          new PatchFixture(records, changeRecords(records, shape, random.nextDouble(0.1)));
      assertRoundTrip(fixture, random.nextInt(1, 300), /* mayBeSkipped= */ true);
      encodedCount += fixture.isEncoded ? 1 : 0;
    }
    assertThat(encodedCount).isGreaterThan(250);
  }

  @Test
  void rebuildsEmptyFilesCollidingHashesAndLargestRecords() throws IOException {
    List<HashedRecord> colliding =
        generateRecords(500, Shape.OUT_OF_LINE.keys, Shape.OUT_OF_LINE.values).stream()
            .map(record ->
                new HashedRecord(record.getHash() & (7L << 61), record.getKey(), record.getValue()))
            .toList();
    HashedRecord largest =
        createRecord(
            generateBytes(random, Limits.MAX_KEY_BYTES),
            generateBytes(random, Limits.MAX_VALUE_BYTES));

    assertRoundTrip(new PatchFixture(List.of(), List.of()), 100);
    assertRoundTrip(new PatchFixture(colliding, List.of()), 100);
    assertRoundTrip(
        new PatchFixture(colliding, colliding.subList(1, 500)), 100, /* mayBeSkipped= */ true);
    assertRoundTrip(new PatchFixture(colliding, colliding), 100);
    assertRoundTrip(
        new PatchFixture(
            List.of(largest), List.of(largest, createRecord(new byte[1], new byte[2000]))),
        100_000);
  }

  @Test
  void patchHoldsNothingOfRemovedRowsAndReplacedValues() throws IOException {
    List<HashedRecord> records = generateRecords(2000, Shape.BINARY.keys, Shape.BINARY.values);

    PatchFixture fixture = new PatchFixture(records, changeRecords(records, Shape.BINARY, 0.3));

    assertRoundTrip(fixture, 4096);
    assertThat(new String(fixture.patch, ISO_8859_1))
        .doesNotContain(
            records.stream()
                .flatMap(record -> Stream.of(record.getKey(), record.getValue()))
                .map(field -> new String(field, 0, 6, ISO_8859_1))
                .toList());
  }

  @Test
  void detectsEveryBitFlipAndTruncation() throws IOException {
    PatchFixture fixture = createSmallFixture();
    PatchReader.verifyPatch(new ByteArrayInputStream(fixture.patch), "f", fixture.spec);

    for (int bit = 0; bit < fixture.patch.length * 8; bit++) {
      byte[] flipped = fixture.patch.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(fixture.patch, bit / 8))) {
        assertRejected(() -> fixture.applyPatch(damaged, 4096));
        assertRejected(
            () -> PatchReader.verifyPatch(new ByteArrayInputStream(damaged), "f", fixture.spec));
      }
    }
  }

  @Test
  void fuzzedPatchGivesTheExpectedSizeOrTypedError() throws IOException {
    PatchFixture fixture = createSmallFixture();
    Set<Boolean> outcomes = new HashSet<>();
    for (int count = 0; count < 20_000; count++) {
      byte[] patch = fixture.patch.clone();
      int end = patch.length - Integer.BYTES;
      int offset = random.nextInt(PatchLayout.HEADER_BYTES, end);
      // Runs of 0xFF make the longest varints.
      Arrays.fill(
          patch,
          offset,
          Math.min(end, offset + random.nextInt(1, 11)),
          (byte) (random.nextBoolean() ? -1 : random.nextInt()));
      CRC32C checksum = new CRC32C();
      checksum.update(patch, 0, end);
      ByteBuffer.wrap(patch).order(LITTLE_ENDIAN).putInt(end, (int) checksum.getValue());
      try {
        assertThat(fixture.applyPatch(patch, 4096).length).isEqualTo(fixture.target.bytes.length);
        outcomes.add(true);
      } catch (CorruptFileException e) {
        outcomes.add(false);
      }
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void fuzzedBaseGivesCorrectPatchOrTypedError() throws IOException {
    PatchFixture intact = createSmallFixture();
    PartitionIndex index = intact.base.loadIndex();
    int[] metadataOffsets = {0, BlockLayout.RECORD_COUNT_OFFSET, (int) index.getBlockBytes()};
    Set<Boolean> outcomes = new HashSet<>();
    for (int count = 0; count < 5_000; count++) {
      byte[] base = intact.base.bytes.clone();
      base[metadataOffsets[count % 3] + random.nextInt(count % 3 == 0 ? 300 : 8)] =
          (byte) random.nextInt();
      ByteBuffer blocks = ByteBuffer.wrap(base).order(LITTLE_ENDIAN);
      blocks.putInt(
          BlockLayout.CHECKSUM_OFFSET,
          new Checksummer().checksumBlock(index.getSpec(), 0, blocks, 0));
      PatchFixture fixture;
      try {
        fixture = new PatchFixture(intact.base.withBytes(base), intact.target);
      } catch (CorruptFileException e) {
        outcomes.add(false);
        continue;
      }
      assertRoundTrip(fixture, 4096, /* mayBeSkipped= */ true);
      outcomes.add(fixture.isEncoded);
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void inheritsAlphabetUnlessAnotherIsClearlySmaller() {
    List<byte[]> hex = Stream.generate(() -> generateHex(random, 32)).limit(100).toList();
    BitSet symbols = new BitSet();
    "0123456789abcdef-".chars().forEach(symbols::set);
    Alphabet uuidAlphabet = Alphabet.of(symbols);

    assertThat(AlphabetSelector.chooseAlphabet(hex, uuidAlphabet)).isSameAs(uuidAlphabet);
    assertThat(AlphabetSelector.chooseAlphabet(hex, Alphabet.EMPTY).getSize()).isEqualTo(16);
  }

  private PatchFixture createSmallFixture() throws IOException {
    List<HashedRecord> records = TestRecords.generateRecordsOfEveryKind();
    PatchFixture fixture = new PatchFixture(records, changeRecords(records, Shape.HEX, 0.08));
    assertRoundTrip(fixture, 4096);
    return fixture;
  }

  /** Changes half of {@code fraction} of the records, and adds and removes a quarter each. */
  private List<HashedRecord> changeRecords(
      List<HashedRecord> records, Shape shape, double fraction) {
    List<HashedRecord> changed = new ArrayList<>();
    for (HashedRecord record : records) {
      double draw = random.nextDouble() / fraction;
      if (draw < 0.25) {
        changed.addAll(
            List.of(record, createRecord(shape.keys.apply(random), shape.values.apply(random))));
      } else if (draw < 0.75) {
        changed.add(createRecord(record.getKey(), shape.values.apply(random)));
      } else if (draw >= 1) {
        changed.add(record);
      }
    }
    return changed;
  }

  private static void assertRoundTrip(PatchFixture fixture, int bufferBytes) throws IOException {
    assertRoundTrip(fixture, bufferBytes, /* mayBeSkipped= */ false);
  }

  private static void assertRoundTrip(PatchFixture fixture, int bufferBytes, boolean mayBeSkipped)
      throws IOException {
    assertThat(fixture.isEncoded || mayBeSkipped).as("has a patch").isTrue();
    if (fixture.isEncoded) {
      assertThat(
              Arrays.mismatch(fixture.applyPatch(fixture.patch, bufferBytes), fixture.target.bytes))
          .isEqualTo(-1);
    }
  }

  private static void assertRejected(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfAny(CorruptFileException.class, UnsupportedFormatException.class);
  }
}

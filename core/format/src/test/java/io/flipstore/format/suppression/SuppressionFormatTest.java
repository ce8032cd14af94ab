package io.flipstore.format.suppression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionManifest.SegmentInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuppressionFormatTest {
  private static final SipHash HASHER = new SipHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

  /** The expected values are those of {@code openssl mac SIPHASH}. */
  @ParameterizedTest
  @CsvSource({
    "0, a3817f04ba25a8e66df67214c7550293",
    "1, da87c1d86b99af44347659119b22fc45",
    "15, 5493e99933b0a8117e08ec0f97cfc3d9",
    "16, 6ee2a4ca67b054bbfd3315bf85230577",
    "63, 5150d1772f50834a503e069a973fbd7c"
  })
  void hashMatchesTheReference(int length, String expected) {
    byte[] bytes = new byte[length + 5];
    IntStream.range(0, bytes.length).forEach(index -> bytes[index] = (byte) (index - 3));
    ByteBuffer hash = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
    hash.putLong(HASHER.computeWord(0, bytes, 3, length));
    hash.putLong(HASHER.computeWord(1, bytes, 3, length));
    assertThat(HexFormat.of().formatHex(hash.array())).isEqualTo(expected);
  }

  @Test
  void listHasExactlyItsKeys() throws IOException {
    SuppressionList list =
        new SuppressionList(
            HASHER,
            List.of(
                decodeSegment(encodeSegment(0, 20_000), 20_000),
                decodeSegment(encodeSegment(20_000, 3), 3).copyToDirectMemory()));
    assertThat(IntStream.range(0, 200_000).filter(index -> list.containsKey(createKey(index))))
        .isEqualTo(IntStream.range(0, 20_003).boxed().toList());
  }

  @Test
  void readsFormatVersion1() throws IOException {
    String header = "00000001" + "0000000000000007";
    byte[] segment =
        HexFormat.of().parseHex("464c495053555053" + header + "e6a825ba047f81a3930255c71472f66d");
    byte[] content =
        HexFormat.of()
            .parseHex(
                "464c49505355504d"
                    + header
                    + "07060504030201000f0e0d0c0b0a0908"
                    + Sha256.hashBytes(segment)
                    + "00000001");
    SuppressionManifest manifest =
        SuppressionManifest.decodeFile(content, Sha256.hashBytes(content));
    SuppressionList list =
        new SuppressionList(
            manifest.hasher(),
            List.of(SuppressionSegment.decodeFile(segment, manifest.segments().get(0))));
    assertThat(list.containsKey(new byte[0])).isTrue();
    assertThat(list.containsKey(new byte[1])).isFalse();
  }

  @Test
  void detectsEveryFlippedBitAndTruncation() {
    byte[] segment = encodeSegment(0, 3);
    SegmentInfo info = new SegmentInfo(Sha256.hashBytes(segment), 3);
    byte[] manifest = new SuppressionManifest(HASHER, List.of(info)).encodeFile();
    assertDamageIsDetected(segment, content -> SuppressionSegment.decodeFile(content, info));
    assertDamageIsDetected(
        manifest, content -> SuppressionManifest.decodeFile(content, Sha256.hashBytes(manifest)));
  }

  @Test
  void refusesAnIntactFileWithInvalidContent() {
    byte[] segment = encodeSegment(0, 2);
    assertThatThrownBy(() -> SuppressionManifest.decodeFile(segment, Sha256.hashBytes(segment)))
        .hasMessageContaining("magic number");
    assertThatThrownBy(() -> decodeSegment(segment, 3)).hasMessageContaining("is 32, expected 48");
    System.arraycopy(segment, 20, segment, 36, 16);
    assertThatThrownBy(() -> decodeSegment(segment, 2)).hasMessageContaining("out of order");
    segment[11] = 2;
    assertThatThrownBy(() -> decodeSegment(segment, 2))
        .hasMessageContaining("too new: version is 2, expected 1");
    segment[11] = 0;
    assertThatThrownBy(() -> decodeSegment(segment, 2)).hasMessageContaining("too old");
  }

  private interface Decoder {
    void decodeFile(byte[] content) throws IOException;
  }

  private static void assertDamageIsDetected(byte[] file, Decoder decoder) {
    for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
      byte[] flipped = file.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(file, bit / Byte.SIZE))) {
        assertThatThrownBy(() -> decoder.decodeFile(damaged))
            .isInstanceOf(CorruptFileException.class);
      }
    }
  }

  /** Adds each key twice. */
  private static byte[] encodeSegment(int firstKey, int keyCount) {
    KeyHashes hashes = new KeyHashes();
    for (int index = 0; index < 2 * keyCount; index++) {
      hashes.addKey(HASHER, createKey(firstKey + index % keyCount));
    }
    return SuppressionSegment.encodeFile(hashes, 0, hashes.getHashCount());
  }

  private static SuppressionSegment decodeSegment(byte[] content, int hashCount)
      throws IOException {
    return SuppressionSegment.decodeFile(
        content, new SegmentInfo(Sha256.hashBytes(content), hashCount));
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }
}

package io.flipstore.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestCodecTest {
  private final byte[] bytes = ManifestCodec.encode(ManifestFuzzTarget.INTACT);

  @Test
  void preservesEveryField() throws IOException {
    assertThat(ManifestCodec.decode(bytes, "f")).isEqualTo(ManifestFuzzTarget.INTACT);
  }

  @Test
  void detectsEveryBitFlipAndTruncation() {
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      byte[] truncated = Arrays.copyOf(bytes, bit / 8);
      assertThrows(CorruptFileException.class, () -> ManifestCodec.decode(damaged, "f"));
      assertThrows(CorruptFileException.class, () -> ManifestCodec.decode(truncated, "f"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "_version\":1, _version\":3, 'too new: version is 3, expected 1 to 2'",
    "_version\":1, _version\":0, 'too old: version is 0, expected 1'",
    "key_column, other_field, key_column must be a string",
    "8192, -1, size_bytes must be an integer",
    "8192, 1.5, size_bytes must be an integer",
    "8192, 8191, 'size is 8191 bytes, expected a positive multiple of 4096'",
    "0.25, 1.25, top_value_ratio must be a number from 0 to 1",
    "cookies, ../cookies, Invalid table name"
  })
  void namesTheInvalidField(String original, String replacement, String expectedMessage) {
    byte[] edited = new String(bytes, UTF_8).replace(original, replacement).getBytes(UTF_8);
    ManifestCodec.writeHeader(edited);

    assertThatThrownBy(() -> ManifestCodec.decode(edited, "manifest.json"))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("manifest.json", expectedMessage);
  }
}

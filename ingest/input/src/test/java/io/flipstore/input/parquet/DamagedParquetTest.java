package io.flipstore.input.parquet;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.file.LocalFile;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.reader.Inputs;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Damages small files that PyArrow wrote without page checksums or a page index. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedParquetTest {
  private static final Path RESOURCES = Path.of("src/test/resources");
  private static final String LIBDEFLATE_PROPERTY = "hardwood.uselibdeflate";

  /** The range of the value column's gzip member. */
  private static final int GZIP_START = 93;

  private static final int GZIP_END = 181;

  @TempDir Path directory;

  @Test
  void flippedBitOfGzipPageNeverChangesValueWithoutLibdeflate() throws Exception {
    System.setProperty(LIBDEFLATE_PROPERTY, "false");
    try {
      List<String> expected = readPairs(RESOURCES.resolve("gzip.parquet"));
      assertThat(expected).hasSize(8).startsWith("k0=355512575");
      for (int offset = GZIP_START; offset < GZIP_END; offset++) {
        Path file = flipBit("gzip.parquet", offset, 6);
        try {
          assertThat(readPairs(file)).as("offset %d", offset).isEqualTo(expected);
        } catch (InputException e) {
          assertThat(e).hasMessageContaining(file.toString());
        }
      }
    } finally {
      System.clearProperty(LIBDEFLATE_PROPERTY);
    }
  }

  @Test
  void refusesPageThatExtendsPastItsColumnChunk() throws Exception {
    assertRefused(flipBit("snappy.parquet", 9, 2), "cannot read the file");
  }

  @Test
  void readsEmptyRowGroupOfListColumn() throws Exception {
    assertThat(readPairs(RESOURCES.resolve("empty-row-group.parquet")))
        .containsExactly("a=[1]", "b=[2,3]");
  }

  @Test
  void truncationLeavesEarlierReadsAccessibleAndFailsLaterOnes() throws Exception {
    Path path = Files.copy(RESOURCES.resolve("snappy.parquet"), directory.resolve("a.parquet"));
    ParquetInput input =
        new ParquetInput(
            new LocalFile(path, Files.size(path), Files.getLastModifiedTime(path), null));
    ByteBuffer magic = input.readRange(0, 4);
    FileSource source = Inputs.openSource(path, InputSettings.DEFAULTS, Inputs.SPLIT_BYTES);

    Files.write(path, new byte[0]);

    assertThat(magic.get(0)).isEqualTo((byte) 'P');
    assertThatThrownBy(() -> input.readRange(0, 4)).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> Inputs.readRows(source))
        .hasMessageContaining("a.parquet: the file changed");
  }

  private Path flipBit(String name, int offset, int bit) throws Exception {
    byte[] content = Files.readAllBytes(RESOURCES.resolve(name));
    content[offset] ^= (byte) (1 << bit);
    return Files.write(directory.resolve(name), content);
  }
}

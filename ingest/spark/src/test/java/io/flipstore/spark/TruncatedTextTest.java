package io.flipstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.reader.StreamedInput;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads text with Hadoop's codecs, and with zstd. */
class TruncatedTextTest {
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();
  private static final byte[] TEXT =
      "key,value\na,1\nb,22222222222222222222222222\n".getBytes(UTF_8);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "lz4", "deflate", "bz2", "zst"})
  void refusesEveryTruncationInsideSecondMember(String extension) throws IOException {
    Path file = directory.resolve("a.csv." + extension);
    byte[] member = compressText(file);
    byte[] content = ByteBuffer.allocate(2 * member.length).put(member).put(member).array();
    checkText(Files.write(file, content));

    for (int length = member.length + 1; length < content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> checkText(file), "length %d", length)
          .hasMessageContaining(file + ": cannot read");
    }
  }

  private static byte[] compressText(Path file) throws IOException {
    if (file.toString().endsWith("zst")) {
      return Zstd.compress(TEXT);
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        new CompressionCodecFactory(new Configuration())
            .getCodec(new org.apache.hadoop.fs.Path(file.toUri()))
            .createOutputStream(bytes)) {
      output.write(TEXT);
    }
    return bytes.toByteArray();
  }

  private static void checkText(Path file) throws IOException {
    try (StreamedInput.GroupReader reader =
        new StreamedInput(
                SparkListing.listInputs(SESSION, Map.of(), List.of(file.toString()))
                    .createStreamedFiles(),
                new TextOptions(/* isCsv= */ true, Map.of("enforceSchema", "false"))
                    .createSettings(List.of(), KeyDefinition.ofColumn("key"), List.of()),
                null,
                LiveManifestLookup.NONE)
            .createGroups()
            .get(0)
            .openReader()) {
      while (reader.readNextSplit(
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) -> {})) {}
    }
  }
}

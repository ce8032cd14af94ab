package io.flipstore.input.reader;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.openSource;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.readRows;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static io.flipstore.input.reader.Inputs.selectDialect;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.flipstore.format.ColumnStatistics;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.SplitReader;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.reader.Inputs.Row;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSourceTest {
  @TempDir Path directory;

  @Test
  void readsNestedDirectoriesOfMixedFormatsAndSkipsHiddenFiles() throws Exception {
    writeFile("1/a.csv", "key,x,y\na,1,2\n");
    writeFile("2/b.tsv", "Y\tX\tKEY\n4\t3\tb\n");
    writeFile("3/part-0", "{\"key\":\"c\",\"x\":\"5\",\"y\":\"6\"}\n");
    writeFile("an-empty-part.csv", "");
    for (String name : List.of("1/.a.csv.crc", "_temporary/0/part.csv", "_SUCCESS")) {
      writeFile(name, "not,data\n\"");
    }
    assertThat(readPairs(directory))
        .containsExactly(
            "a={\"x\":\"1\",\"y\":\"2\"}",
            "b={\"x\":\"3\",\"y\":\"4\"}",
            "c={\"x\":\"5\",\"y\":\"6\"}");
  }

  @Test
  void directoryNamesBelowInputAreColumns() throws Exception {
    writeFile("day=1/city=a%2Fb+%C3%A9 5%/part.csv", "key\na\n");
    writeFile("day=1/city=7/part.json", "{\"key\":\"b\"}\n");
    writeFile("day=2/city=__HIVE_DEFAULT_PARTITION__/part.csv", "key\nc\n");
    assertThat(readPairs(directory))
        .containsExactly(
            "b={\"day\":1,\"city\":\"7\"}",
            "a={\"day\":1,\"city\":\"a/b+é 5%\"}",
            "c={\"day\":2,\"city\":null}");
    assertThat(readPairs(directory.resolve("day=1"))).containsExactly("b=7", "a=a/b+é 5%");
    assertThat(readPairs(directory.resolve("day=1"), selectColumns("city", "day")))
        .containsExactly("7=1", "a/b+é 5%=1");
  }

  @Test
  void addedColumnIsNullInOtherFilesAndCounted() throws Exception {
    writeFile("a.csv", "key,x\na,1\nb,\n");
    writeFile("b.json", "{\"key\":\"c\",\"x\":\"2\",\"z\":9}\n");
    InputSettings settings = selectColumns("key", "x", "z");
    assertThat(readPairs(directory, settings))
        .containsExactly(
            "a={\"x\":\"1\",\"z\":null}", "b={\"x\":\"\",\"z\":null}", "c={\"x\":\"2\",\"z\":9}");
    try (FileSource source = openSource(directory, settings, Inputs.SPLIT_BYTES);
        SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) -> {})) {}
      assertThat(reader.getStatistics().values())
          .containsExactly(
              new ColumnStatistics("x", "string", 1, 3, Map.of("integer", 2L, "missing", 1L)),
              new ColumnStatistics("z", "integer", 2, 3, Map.of("integer", 1L, "missing", 2L)));
    }
    assertRefused(directory.resolve("a.csv"), settings, "column 'z' is missing. The columns are");
  }

  @Test
  void nullDirectoryNamesItsOptionAndReadsWithIt() throws Exception {
    writeFile("duckdb/tier=1/data_0.csv", "key,x\na,p\n");
    writeFile("duckdb/tier=NULL/data_0.csv", "key,x\nb,q\n");
    writeFile("spark/tier=NULL/part-00000.csv", "key\nc\n");
    Path input = directory.resolve("duckdb");
    assertRefused(input, "column 'tier'", "--null NULL", "--no-null");
    assertRefused(input, selectDialect(null, List.of("")), "--null NULL");
    assertThat(readPairs(input, selectDialect(null, List.of("NULL"))))
        .containsExactly("a={\"x\":\"p\",\"tier\":1}", "b={\"x\":\"q\",\"tier\":null}");
    assertThat(readPairs(input, selectDialect(null, List.of())))
        .endsWith("b={\"x\":\"q\",\"tier\":\"NULL\"}");
    assertThat(readPairs(input, selectColumns("key", "x"))).containsExactly("a=p", "b=q");
    assertThat(readPairs(directory.resolve("spark"))).containsExactly("c=NULL");
  }

  @Test
  void columnWithOnlyNullsHasNoTypeInThatFile() throws Exception {
    writeFile("a.csv", "key,x,y\na,\\N,p\n");
    writeFile("b.json", "{\"key\":\"b\",\"x\":1,\"y\":\"q\"}\n");
    assertThat(readPairs(directory, selectDialect(null, List.of("\\N"))))
        .containsExactly("a={\"x\":null,\"y\":\"p\"}", "b={\"x\":1,\"y\":\"q\"}");
  }

  @Test
  void refusesColumnOrientedJsonButReadsCompositeKeys() throws Exception {
    for (String column : List.of("{\"0\":1,\"1\":2}", "[1,2]", "[" + "1,".repeat(3_000) + "2]")) {
      assertRefused(
          writeFile("a.json", "{\"key\":" + column + ",\"x\":" + column + "}"), "orient='records'");
    }
    assertThat(readPairs(writeFile("a.json", "{\"key\":[1,2]}\n{\"key\":[1,3]}\n")))
        .containsExactly("[1,2]=", "[1,3]=");
  }

  @Test
  void readsExactlyTheFilesOfRedshiftManifest() throws Exception {
    writeFile(
        "manifest",
        "{\"entries\":[{\"url\":\"s3://b/x/day=1/0000_part_00\"},\n{\"url\":\"s3://b/x/day=2/0000_part_00\"}]}");
    writeFile("day=1/0000_part_00", "key\na\n");
    assertRefused(directory, "day=2/0000_part_00, which is missing");
    writeFile("day=2/0000_part_00", "key\nb\n");
    assertThat(readPairs(directory)).containsExactly("a=1", "b=2");
    writeFile("day=2/0001_part_00", "key\nstale\n");
    assertRefused(directory, "does not list day=2/0001_part_00");
  }

  @Test
  void readsPrefixThatEndsInsideFileName() throws Exception {
    BlobStore store = new InMemoryBlobStore();
    for (String name :
        List.of("venue_0000_part_00", "venue_0001_part_00", "venue_old/0", "users_old.csv")) {
      store.put("unload/" + name, ("key\n" + name).getBytes(UTF_8));
    }
    for (String prefix : List.of("venue", "venue_", "venue_00")) {
      assertThat(readRows(openPrefix(store, "s3://bucket/unload/" + prefix)))
          .extracting(Row::key)
          .containsExactly("venue_0000_part_00", "venue_0001_part_00");
    }
    assertThatThrownBy(() -> openPrefix(store, "s3://bucket/unload/users"))
        .hasMessageContainingAll("unload/users_old.csv", "whole name");
  }

  @Test
  void refusesTextFilesWhoseTypesDiffer() throws Exception {
    Path first = writeFile("a.json", "{\"key\":\"a\",\"x\":1}\n");
    writeFile("b.json", "{\"key\":\"b\",\"x\":1.5}\n");
    assertThat(readPairs(directory)).containsExactly("a=1", "b=1.5");
    Path second = writeFile("b.json", "{\"key\":\"b\",\"x\":\"1\"}\n");
    assertRefused(directory, "Column 'x'", "integer in " + first, "string in " + second);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 4_096, 41 << 20})
  void refusesZeroFilledTail(int zeroCount) throws Exception {
    assertRefused(writeFile("a.csv", "key,value\na,1\nb,2" + "\0".repeat(zeroCount)), "zero byte");
    assertRefused(writeFile("a.json", "{\"key\":1}\n" + "\0".repeat(zeroCount)), "zero byte");
  }

  @Test
  void refusesZeroFilledSectorButKeepsNulCharacter() throws Exception {
    assertRefused(writeFile("a.csv", "key,value\na,1" + "\0".repeat(512) + "9\n"), "zero bytes");
    assertThat(readPairs(writeFile("a.csv", "key,value\na,\0\n"))).containsExactly("a=\0");
  }

  @Test
  void namesUnsupportedFormat() throws Exception {
    assertRefused(writeFile("000000_0", "ORC\n\6\22\4"), "ORC format is not supported");
    assertRefused(writeFile("a.xlsx", "PK\3\4"), "Excel format is not supported");
    assertThat(readPairs(writeFile("authors", "ORCID,key\n1,a\n"))).containsExactly("a=1");
  }

  @Test
  void stopsReadingSoonAfterMalformedRows() throws Exception {
    assertRefused(writeFile("a.csv", "key,value\n" + "x\n".repeat(1_000_000)), "at least 100");
    Path file =
        writeFile(
            "a.csv",
            "key,value\na," + "v".repeat(17 << 20) + ("\nb," + "v".repeat(1_000)).repeat(50_000));
    // With more threads, the others can read the whole file while the first decodes its long row.
    assertThatThrownBy(() -> readRows(openSource(file, InputSettings.DEFAULTS, 1 << 19), 1))
        .hasMessageContainingAll("at least 1 malformed row", ":2: the value has 17825792 bytes");
  }

  @Test
  void messagesEscapeControlCharacters() throws Exception {
    writeFile("\033[2J\n.csv", "\033]0;title\007,b\n1,2\n");
    assertThatThrownBy(() -> readPairs(directory))
        .message()
        .contains("\\u001b[2J\\u000a.csv")
        .doesNotContainPattern("\\p{Cc}");
  }

  @Test
  void refusesUnusableInputs() throws Exception {
    assertRefused(directory.resolve("missing"), "no such file");
    assertRefused(directory, "no input files");
    writeFile("a.csv", "key,x\n1,2\n");
    writeFile("b.csv", "key,y\n1,2\n");
    assertRefused(directory, "b.csv: column 'x' is missing");
    writeFile("b.csv", "key,x,y\n1,2,3\n");
    assertRefused(directory, "b.csv: column 'y'", "--value");
    assertRefused(writeFile("c.csv.bz2", "BZh9"), "not gzip or zstd");
    assertRefused(writeFile("d.parquet", ""), "cannot read");
    writeFile("_delta_log/0.json", "{}");
    assertRefused(directory, "deleted rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void readsConcatenatedCompressedStreamsAndRefusesEveryTruncation(String extension)
      throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(compressText(extension, "key,value\na,1\n"));
    int firstMemberBytes = bytes.size();
    bytes.write(compressText(extension, "b,2\n"));
    Path file = Files.write(directory.resolve("input.csv." + extension), bytes.toByteArray());
    assertThat(readPairs(file)).containsExactly("a=1", "b=2");
    for (int length = 0; length < bytes.size(); length++) {
      if (length != firstMemberBytes) {
        assertRefused(Files.write(file, Arrays.copyOf(bytes.toByteArray(), length)), "input.csv");
      }
    }
  }

  @Test
  void detectsModifiedTruncatedAndAddedFiles() throws Exception {
    String text = "key,value\n" + "a,1\n".repeat(1000);
    for (List<String> change :
        List.of(
            List.of("a.csv", text + "b,2\n"),
            List.of("a.csv", "key,value\n"),
            List.of("b.csv", text))) {
      writeFile("a.csv", text);
      FileSource source = openSource(directory, InputSettings.DEFAULTS, Inputs.SPLIT_BYTES);
      writeFile(change.get(0), change.get(1));
      assertThatThrownBy(() -> readRows(source))
          .hasMessageContainingAll(change.get(0), "during the build");
    }
  }

  @Test
  void passesSinkFailureThrough() throws Exception {
    IOException diskFull = new IOException("No space left on device");
    try (FileSource source =
            openSource(writeFile("a.csv", "key\na\n"), InputSettings.DEFAULTS, Inputs.SPLIT_BYTES);
        SplitReader reader = source.openReader()) {
      RecordSink sink =
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) -> {
            throw diskFull;
          };
      assertThatThrownBy(() -> reader.readNextSplit(sink)).isSameAs(diskFull);
    }
  }

  @Test
  void readsPrefixAndResumesBrokenDownloads() throws Exception {
    BlobStore store = new DisconnectingStore();
    for (int index = 0; index < 1_100; index++) {
      store.put(
          "export/part-" + index,
          ("key,value\n" + (index + ",v\n").repeat(index == 7 ? 5_001 : 1)).getBytes(UTF_8));
    }
    for (String key :
        List.of("export/", "export/_SUCCESS", "export/.hidden/part", "export-old/part")) {
      store.put(key, "\"".getBytes(UTF_8));
    }
    assertThat(readRows(openPrefix(store, "s3://bucket/export")))
        .hasSize(6_100)
        .extracting(Row::value)
        .containsOnly("v");
    assertThat(readRows(openPrefix(store, "s3://bucket/export/part-1")))
        .containsExactly(new Row("s3://bucket/export/part-1", 2, "1", "v"));

    FileSource source = openPrefix(store, "s3://bucket/export/");
    store.put("export/part-1", "key,value\n1,w\n".getBytes(UTF_8));
    assertThatThrownBy(() -> readRows(source))
        .hasMessageContaining("s3://bucket/export/part-1: the file changed");
  }

  private static FileSource openPrefix(BlobStore store, String url) throws IOException {
    return new FileSource(
        new InputLister(List.of(url), bucket -> store),
        InputSettings.DEFAULTS,
        LiveManifestLookup.NONE,
        Inputs.SPLIT_BYTES);
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }

  private static byte[] compressText(String extension, String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        extension.equals("gz") ? new GZIPOutputStream(bytes) : new ZstdOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  /** Breaks every download after 1,000 bytes. */
  private static final class DisconnectingStore extends InMemoryBlobStore {
    @Override
    public BlobDownload openRange(String key, long offset, long length, Duration progressTimeout)
        throws IOException {
      BlobDownload download =
          super.openRange(key, offset, Math.min(length, 1_000), progressTimeout);
      return new BlobDownload() {
        @Override
        public int read(byte[] target, int targetOffset, int targetLength) throws IOException {
          int count = download.read(target, targetOffset, targetLength);
          if (count < 0 && length > 1_000) {
            throw new IOException("Connection reset");
          }
          return count;
        }

        @Override
        public void close() {}
      };
    }
  }
}

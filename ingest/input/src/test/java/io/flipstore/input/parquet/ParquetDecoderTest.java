package io.flipstore.input.parquet;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static io.flipstore.input.reader.Inputs.readRows;
import static io.flipstore.input.reader.Inputs.selectColumns;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.SchemaElement;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.reader.Inputs;
import io.flipstore.input.reader.Inputs.Row;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads small files written with pyarrow and fastparquet. The Spark module's tests read files
 * written by Spark.
 */
class ParquetDecoderTest {
  private static final Path RESOURCES = Path.of("src/test/resources");
  private static final Path TYPES_FILE = RESOURCES.resolve("types.parquet");
  private static final Path NESTED_FILE = RESOURCES.resolve("nested.parquet");
  private static final Path PADDED_FILE = RESOURCES.resolve("padded-text.parquet");

  @Test
  void readsPaddedPagesOfFastparquet() throws Exception {
    assertThat(readPairs(RESOURCES.resolve("fastparquet.parquet"))).containsExactly("a=x", "b=y");
  }

  @Test
  void readsFixedLengthTextOfFastparquet() throws Exception {
    assertThat(readPairs(RESOURCES.resolve("fixed-length-text.parquet")))
        .contains("a={\"country\":\"US\",\"score\":1}");
  }

  /** Written with {@code fixed_text={"key": 3, "text": 3, "bytes": 3}}, except for "variable". */
  @Test
  void removesPaddingOfFixedLengthText() throws Exception {
    assertThat(readPairs(PADDED_FILE, selectColumns("key", "text")))
        .containsExactly("a=", "bbb=y\0y");
    assertThat(readPairs(PADDED_FILE, selectColumns("key", "variable")))
        .containsExactly("a=x\0", "bbb=y");
  }

  /** fastparquet writes the same file for a shorter value and for one that ends in zero bytes. */
  @Test
  void refusesAmbiguousPaddingOfFixedLengthBytes() {
    Inputs.assertRefused(
        PADDED_FILE, selectColumns("id", "bytes"), "'bytes'", "--zero-padding remove");
  }

  @Test
  void keepsTrailingZerosOfFixedLengthBytes() throws Exception {
    assertThat(readPairs(PADDED_FILE, selectPaddedBytes(ZeroPadding.KEEP))).contains("2=yy\0");
  }

  @Test
  void removesPaddingOfFixedLengthBytes() throws Exception {
    assertThat(readPairs(PADDED_FILE, selectPaddedBytes(ZeroPadding.REMOVE))).contains("1=x");
  }

  private static InputSettings selectPaddedBytes(ZeroPadding zeroPadding) {
    return new InputSettings(
        KeyDefinition.ofColumn("id"),
        List.of("bytes"),
        null,
        UTF_8,
        0,
        CsvSettings.DEFAULTS,
        zeroPadding);
  }

  @Test
  void refusesSelectedDecimalWhosePrecisionExceedsItsPhysicalType(@TempDir Path directory)
      throws Exception {
    byte[] content = Files.readAllBytes(TYPES_FILE);
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    int footerOffset = content.length - 8 - buffer.getInt(content.length - 8);
    FileMetaData metadata = FileMetaDataReader.read(new ThriftCompactReader(buffer, footerOffset));
    List<SchemaElement> schema = new ArrayList<>(metadata.schema());
    schema.replaceAll(element ->
        element.name().equals("dec")
            ? new SchemaElement(
                "dec",
                element.type(),
                element.typeLength(),
                element.repetitionType(),
                null,
                element.convertedType(),
                2,
                60,
                null,
                null)
            : element);
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            1, schema, metadata.numRows(), metadata.rowGroups(), Map.of(), null, List.of()));
    byte[] footer = writer.toByteArray();
    ByteBuffer output =
        ByteBuffer.allocate(footerOffset + footer.length + 8).order(ByteOrder.LITTLE_ENDIAN);
    output
        .put(content, 0, footerOffset)
        .put(footer)
        .putInt(footer.length)
        .put(content, content.length - 4, 4);
    Path file = Files.write(directory.resolve("a.parquet"), output.array());

    assertThat(readPairs(file, selectColumns("u8", "s"))).containsExactly("255=", "0=x");
    assertRefused(file, selectColumns("u8", "dec"), "has an invalid type");
  }

  @Test
  void readsUnsignedAndLogicalTypes() throws Exception {
    String first =
        """
        18446744073709551615={"u32":4294967295,"u8":255,"n":null,\
        "ts":"1969-12-31T23:59:59.999999999Z","ms":"1969-12-31T23:59:59.999",\
        "t":"00:00:00.000001","f":"NaN","dec":-1.50,"fx":null,"id":null,"s":null\
        """;
    String second =
        """
        1={"u32":null,"u8":0,"n":null,"ts":"1970-01-01T00:00:00.000000001Z","ms":null,"t":null,\
        "f":"-Infinity","dec":null,"fx":"YWI=","id":"00000000-0000-0000-0000-000000000005","s":"x"\
        """;
    assertThat(
            readPairs(
                TYPES_FILE,
                selectColumns(
                    "key", "u32", "u8", "n", "ts", "ms", "t", "f", "dec", "fx", "id", "s")))
        .containsExactly(first + "}", second + "}");
    assertThat(readPairs(TYPES_FILE))
        .containsExactly(
            first + ",\"l\":[18446744073709551615],\"st\":null}",
            second + ",\"l\":null,\"st\":{\"a\":null}}");
  }

  @Test
  void readsNullAndEmptyValuesAtEveryDepth() throws Exception {
    assertThat(readPairs(NESTED_FILE, selectColumns("id", "tags")))
        .containsExactly("1={\"a\":null,\"b\":[[1,null],[]],\"é\\\"\":[null]}", "2={}", "3=");
    assertThat(readPairs(NESTED_FILE, selectColumns("id", "user")))
        .containsExactly(
            "1={\"id\":10,\"value\":\"inner\"}", "2=", "3={\"id\":null,\"value\":null}");
  }

  @Test
  void selectsTopLevelColumnsWhoseNamesAlsoOccurInEarlierNestedColumns() throws Exception {
    assertThat(readPairs(NESTED_FILE))
        .containsExactly(
            "x=[{\"at\":{\"n\":1},\"bytes\":{\"/w==\":true}},null]",
            "y=[]",
            "z=[{\"at\":{\"n\":2},\"bytes\":null}]");
    assertThat(readPairs(NESTED_FILE, selectColumns("id", "user.id")))
        .containsExactly("1=7", "2=8", "3=9");
  }

  @Test
  void readsColumnsFromDirectoryNames(@TempDir Path directory) throws Exception {
    Files.copy(
        TYPES_FILE, Files.createDirectory(directory.resolve("country=US")).resolve("part-0"));
    assertThat(readPairs(directory, selectColumns("u8", "country")))
        .containsExactly("255=US", "0=US");
    assertThat(readPairs(directory, selectColumns("country", "country")))
        .containsExactly("US=US", "US=US");
  }

  @Test
  void readsObjectWithoutExtensionFromBucket() throws Exception {
    BlobStore store = new InMemoryBlobStore();
    store.putFile("table/000000_0", TYPES_FILE);
    InputLister lister = new InputLister(List.of("s3://bucket/table"), bucket -> store);
    assertThat(
            readRows(
                new FileSource(
                    lister,
                    selectColumns("key", "fx"),
                    LiveManifestLookup.NONE,
                    Inputs.SPLIT_BYTES)))
        .extracting(Row::value)
        .containsExactly("", "ab");
  }

  @Test
  void refusesInvalidKeysAndUnreadableFiles(@TempDir Path directory) throws Exception {
    assertRefused(TYPES_FILE, selectColumns("u32"), "row 2: the key is null");
    assertRefused(TYPES_FILE, selectColumns("f"), "2 malformed rows", "floating-point");
    assertRefused(RESOURCES.resolve("damaged-page.parquet"), "CRC mismatch");
    assertRefused(RESOURCES.resolve("brotli.parquet"), "BROTLI is not supported");
    assertRefused(
        Files.write(
            directory.resolve("truncated.parquet"),
            Arrays.copyOf(Files.readAllBytes(TYPES_FILE), 1000)),
        "Not a Parquet file");
  }
}

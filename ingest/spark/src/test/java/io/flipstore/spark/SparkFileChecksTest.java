package io.flipstore.spark;

import static io.flipstore.spark.SelectedRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Inputs in which Spark's own readers would change or omit rows without an error. */
class SparkFileChecksTest {
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();

  /** The epoch day of 0001-01-01 in the hybrid calendar. */
  private static final int FIRST_LEGACY_DAY = -719_164;

  @TempDir Path directory;

  @Test
  void refusesAmbiguousPaddingOfFastparquet() throws IOException {
    writeFixedLengthKey("a.parquet", "a\0\0", /* isFromFastparquet= */ true);

    assertThatThrownBy(() -> readPaddedRecords(null))
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll("'key'", "--zero-padding remove");
    assertThat(readPaddedRecords(ZeroPadding.KEEP)).containsExactly("a\0\0=x");
    assertThat(readPaddedRecords(ZeroPadding.REMOVE)).containsExactly("a=x");
  }

  @Test
  void removesPaddingOnlyFromFilesOfFastparquet() throws IOException {
    writeFixedLengthKey("a.parquet", "a\0\0", /* isFromFastparquet= */ false);
    assertThat(readPaddedRecords(null)).containsExactly("a\0\0=x");
    writeFixedLengthKey("b.parquet", "b\0\0", /* isFromFastparquet= */ true);

    assertThat(readPaddedRecords(ZeroPadding.REMOVE)).containsExactlyInAnyOrder("a\0\0=x", "b=x");
  }

  @Test
  void refusesFixedLengthTextOfFastparquet() {
    Path file =
        StandaloneCluster.PROJECT_DIRECTORY.resolve(
            "ingest/input/src/test/resources/padded-text.parquet");

    assertThatThrownBy(() -> readRecords(SESSION, "parquet", Map.of(), file.toString()))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("padded-text.parquet: cannot read the file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'record','name':'s','fields':[{'name':'a','type':'int'}]} | {'type':'record','name':'s','fields':[{'name':'a','type':'int'},{'name':'b','type':'int'}]}
          {'type':'bytes','logicalType':'decimal','precision':10,'scale':2} | {'type':'bytes','logicalType':'decimal','precision':10,'scale':4}
          {'type':'long','logicalType':'timestamp-millis'} | 'long'
          {'type':'array','items':'float'} | {'type':'array','items':'double'}
          """)
  void refusesAvroColumnWithTwoTypes(String firstType, String secondType) throws IOException {
    writeAvro("a.avro", firstType);
    writeAvro("b.avro", secondType);
    List<AvroSummary> summaries = readAvroSummaries();

    assertThatThrownBy(() -> AvroSummary.checkTypes(summaries, List.of("VALUE")))
        .hasMessageContainingAll("a.avro", "b.avro", "Spark would convert");
    assertThatCode(() -> AvroSummary.checkTypes(summaries, List.of("key")))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'string','long'",
        "'float','double'",
        "{'type':'array','items':['string','long']}",
        "{'type':'int','logicalType':'time-millis'}",
        "{'type':'map','values':{'type':'long','logicalType':'timestamp-nanos'}}",
        "{'type':'bytes','logicalType':'big-decimal'}",
        "{'type':'fixed','name':'id','size':16,'logicalType':'uuid'}"
      })
  void refusesAvroTypeWhoseValuesSparkChanges(String type) throws IOException {
    writeAvro("a.avro", type);
    List<AvroSummary> summaries = readAvroSummaries();

    assertThatThrownBy(() -> AvroSummary.checkTypes(summaries, List.of("value")))
        .hasMessageContainingAll("a.avro", "Spark would change");
    assertThatCode(() -> AvroSummary.checkTypes(summaries, List.of("key")))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'int','long'", "{'type':'string','logicalType':'uuid'}"})
  void acceptsAvroTypeWhoseValuesSparkKeeps(String type) throws IOException {
    writeAvro("a.avro", type);

    assertThatCode(() -> AvroSummary.checkTypes(readAvroSummaries(), List.of("value")))
        .doesNotThrowAnyException();
  }

  @Test
  void structHasTheMembersOfItsOwnFile() throws IOException {
    Map<String, String> valuesByKey =
        Map.of(
            "a", "named_struct('x', 1, 'list', array(named_struct('y', 2)))",
            "b", "named_struct('list', array(named_struct('z', 3, 'y', int(null))), 'x', 4)",
            "c", "named_struct('w', 5)");
    valuesByKey.forEach((key, value) ->
        SESSION
            .sql("SELECT '%s' AS key, %s AS value".formatted(key, value))
            .write()
            .parquet(directory + "/day=%C3%BC " + key));

    assertThat(readRecords(SESSION, "parquet", Map.of(), directory.toString(), "key"))
        .containsExactlyInAnyOrder(
            "a={\"x\":1,\"list\":[{\"y\":2}]}",
            "b={\"list\":[{\"z\":3,\"y\":null}],\"x\":4}",
            "c={\"w\":5}");
  }

  @Test
  void refusesInt96TimestampOnlyIfItHasNanoseconds() throws IOException {
    assertThat(readRecords(SESSION, "parquet", Map.of(), writeInt96("a.parquet", 1_000), "key"))
        .containsExactlyInAnyOrder("a=", "b=1970-01-01T00:00:00.000001Z");

    String input = writeInt96("b.parquet", 1_001);
    assertThatThrownBy(() -> readRecords(SESSION, "parquet", Map.of(), input, "key"))
        .hasMessageContainingAll("b.parquet", "'value'", "nanoseconds");
    assertThatCode(() ->
            new SparkInput(SESSION, "parquet", Map.of(), LiveManifestLookup.NONE, input)
                .selectRecords(KeyDefinition.ofColumn("key"), List.of("key"), null))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsAvroTypesWithSameValues() throws IOException {
    writeAvro("a.avro", "{'type':'record','name':'s','fields':[{'name':'a','type':'long'}]}");
    writeAvro(
        "b.avro", "{'type':'record','name':'t','fields':[{'name':'a','type':['null','int']}]}");

    assertThatCode(() -> AvroSummary.checkTypes(readAvroSummaries(), List.of("key", "value")))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesTruncatedAvroBlock() throws IOException {
    Path file = writeAvro("a.avro", "'long'");
    byte[] content = Files.readAllBytes(file);

    for (int missingBytes : List.of(1, 16, 18, 20)) {
      Files.write(file, Arrays.copyOf(content, content.length - missingBytes));
      assertThatThrownBy(this::readAvroSummaries)
          .isInstanceOf(InputException.class)
          .hasMessageContainingAll("a.avro", "truncated");
    }
  }

  @Test
  void comparesRowCountOnlyAfterEmptyAvroBlock() throws IOException {
    Path file = writeAvro("a.avro", "'long'");
    assertThatCode(() -> AvroSummary.checkRowCount(readAvroSummaries(), () -> 0))
        .doesNotThrowAnyException();
    byte[] content = Files.readAllBytes(file);
    Files.write(file, new byte[2], StandardOpenOption.APPEND);
    Files.write(
        file,
        Arrays.copyOfRange(content, content.length - DataFileConstants.SYNC_SIZE, content.length),
        StandardOpenOption.APPEND);
    List<AvroSummary> summaries = readAvroSummaries();

    assertThatCode(() -> AvroSummary.checkRowCount(summaries, () -> 1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> AvroSummary.checkRowCount(summaries, () -> 0))
        .hasMessageContainingAll("a.avro", "empty Avro block");
  }

  @Test
  void readsUncompressedDeltaEncodedStrings() throws IOException {
    String input = writeVersion2Pages().toString();
    SparkSession session = SESSION.newSession();

    assertThat(readRecords(session, "parquet", Map.of(), input, "key"))
        .containsExactly("a=stored-value");
  }

  @Test
  void verifiesVersion2PagesBeforeSparkReadsThem() throws IOException {
    Path output = writeVersion2Pages();
    Path damaged = directory.resolve("damaged.parquet");
    try (var files = Files.newDirectoryStream(output, "part-*")) {
      String content = Files.readString(files.iterator().next(), StandardCharsets.ISO_8859_1);
      Files.writeString(
          damaged, content.replace("stored-value", "stored-valud"), StandardCharsets.ISO_8859_1);
    }

    assertThatThrownBy(() ->
            new SparkInput(
                SESSION, "parquet", Map.of(), LiveManifestLookup.NONE, damaged.toString()))
        .hasMessageContainingAll("damaged.parquet", "fails its CRC check");
  }

  @Test
  void globNeedsEveryFileOfItsManifest() throws IOException {
    writeFile("a_0.csv", "key\na\n");
    writeFile("other.csv", "key\nc\n");
    writeFile(
        "manifest", "{\"entries\":[{\"url\":\"s3://b/a_0.csv\"},{\"url\":\"s3://b/a_1.csv\"}]}");
    assertThatThrownBy(() -> readCsv("a_*.csv")).hasMessageContaining("a_1.csv, which is missing");
    assertThat(readCsv("other*")).containsExactly("c=");

    writeFile("a_1.csv", "key\nb\n");
    assertThat(readCsv("a_0*")).containsExactly("a=");
    assertThatThrownBy(() -> readCsv("*.csv")).hasMessageContaining("does not list other.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"venue_manifest", "venue_.csv.metadata"})
  void globOmitsMetadataFile(String metadataName) throws IOException {
    writeFile("venue_0.csv", "key\na\n");
    writeFile("venue_1.csv", "key\nb\n");
    writeFile(
        metadataName,
        "{\"entries\":[{\"url\":\"s3://b/venue_0.csv\"},\n{\"url\":\"s3://b/venue_1.csv\"}]}");

    assertThat(readCsv("venue_*")).containsExactlyInAnyOrder("a=", "b=");
  }

  @ParameterizedTest
  @CsvSource({"*", "day=*", "day=*/*", "*/*/*", "day=*/hour=0", "day=*/hour=0/0000_part_00"})
  void globNeedsEveryFileOfPartitionedExport(String glob) throws IOException {
    writeFile("day=1/hour=0/0000_part_00", "key,hour\na,0\n");
    writeFile(
        "manifest",
        """
        {"entries":[{"url":"s3://b/day=1/hour=0/0000_part_00"},
                    {"url":"s3://b/day=2/hour=0/0000_part_00"}]}
        """);
    assertThatThrownBy(() -> readCsv(glob))
        .hasMessageContaining("day=2/hour=0/0000_part_00, which is missing");

    writeFile("day=2/hour=0/0000_part_00", "key,hour\nb,0\n");
    assertThat(readCsv(glob)).containsExactlyInAnyOrder("a=0", "b=0");
    assertThat(readCsv("day=1*")).containsExactly("a=0");

    writeFile("day=3/hour=0/0000_part_00", "key,hour\nc,0\n");
    assertThatThrownBy(() -> readCsv(glob)).hasMessageContaining("does not list day=3/");
    assertThat(readCsv("day=3*")).containsExactly("c=0");
  }

  @Test
  void namedManifestIsNotData() throws IOException {
    writeFile("venue_0", "key\na\n");
    writeFile("venue_manifest", "{\"entries\":[\n{\"url\":\"s3://b/venue_0\"}]}");
    SparkInput input =
        new SparkInput(
            SESSION,
            "csv",
            Map.of(),
            LiveManifestLookup.NONE,
            directory + "/venue_0",
            directory + "/venue_manifest");

    assertThat(
            readRecords(
                input.selectRecords(KeyDefinition.ofColumn("key"), List.of(), null).records()))
        .hasSize(1);
  }

  @Test
  void partitionNeedsItsFilesOfTheManifestAboveIt() throws IOException {
    writeFile("day=1/a", "key\na\n");
    writeFile(
        "manifest", "{\"entries\":[{\"url\":\"s3://b/day=1/a\"},{\"url\":\"s3://b/day=1/b\"}]}");

    assertThatThrownBy(() -> readCsv("day=1")).hasMessageContaining("day=1/b, which is missing");
  }

  @Test
  void globRefusesUncommittedJob() throws IOException {
    writeFile("cookies-r-00000", "key\na\n");
    writeFile("_temporary/0/cookies-r-00001", "");
    assertThatThrownBy(() -> readCsv("*")).hasMessageContaining("failed or is still running");

    writeFile("_SUCCESS", "");
    assertThat(readCsv("*")).containsExactly("a=");
  }

  @Test
  void globRefusesOnlyUnfinishedCopyThatItWouldMatch() throws IOException {
    writeFile("data_0.csv", "key\na\n");
    writeFile("data_1.csv._COPYING_", "key\n");

    assertThatThrownBy(() -> readCsv("*.csv")).hasMessageContaining("data_1.csv._COPYING_");
    assertThat(readCsv("data_0*.csv")).containsExactly("a=");
  }

  @Test
  void refusesColumnOfInputPathThatOnlySomeFilesHave() throws IOException {
    SESSION.sql("SELECT 'a' AS key").write().parquet(directory + "/day=1");
    SESSION.sql("SELECT 'b' AS key, 2 AS day").write().parquet(directory + "/day=2");
    SparkInput input =
        new SparkInput(SESSION, "parquet", Map.of(), LiveManifestLookup.NONE, directory + "/day=*");

    assertThatThrownBy(
            () -> input.selectRecords(KeyDefinition.ofColumn("key"), List.of("day"), null))
        .hasMessageContainingAll("day=1", "other files have");
  }

  /** pyarrow widened "amount" and added a member to "address" in a file that Spark wrote. */
  @Test
  void refusesSelectedColumnWithOutdatedSparkSchema() throws IOException {
    String file =
        Path.of("src/test/resources/outdated-spark-schema.parquet").toAbsolutePath().toString();
    SparkInput input = new SparkInput(SESSION, "parquet", Map.of(), LiveManifestLookup.NONE, file);

    for (String column : List.of("amount", "address")) {
      assertThatThrownBy(
              () -> input.selectRecords(KeyDefinition.ofColumn("key"), List.of(column), null))
          .hasMessageContainingAll("outdated-spark-schema.parquet", column, "outdated type");
    }
    assertThatCode(() -> input.selectRecords(KeyDefinition.ofColumn("key"), List.of("key"), null))
        .doesNotThrowAnyException();
  }

  @Test
  void convertsParquetDatesOfHivesLegacyCalendar() throws IOException {
    writeFirstDate("a", Map.of("writer.date.proleptic", "false"));
    assertThat(readRecords(SESSION, "parquet", Map.of(), directory.toString(), "key"))
        .containsExactly("a=0001-01-01");

    writeFirstDate("b", Map.of());
    assertThatThrownBy(() -> readRecords(SESSION, "parquet", Map.of(), directory.toString(), "key"))
        .hasStackTraceContaining("READ_ANCIENT_DATETIME");
  }

  @Test
  void findsAvroMarkerOfHivesLegacyCalendar() throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                "{'type':'record','name':'row','fields':[{'name':'key','type':'string'},{'name':'value','type':{'type':'int','logicalType':'date'}}]}"
                    .replace('\'', '"'));
    GenericRecord row = new GenericData.Record(schema);
    row.put("key", "a");
    row.put("value", FIRST_LEGACY_DAY);
    try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(schema))) {
      writer.setMeta("writer.proleptic", "false");
      writer.create(schema, directory.resolve("a.avro").toFile()).append(row);
    }

    SparkListing listing =
        SparkListing.listInputs(SESSION, Map.of(), List.of(directory.toString()));

    assertThat(SparkFileChecks.readSchemas(SESSION, listing, "avro").findRebaseMode())
        .contains("LEGACY");
  }

  @Test
  void keepsNestedEmptyJsonObject() throws IOException {
    writeFile("a.json", "{\"key\":\"a\",\"value\":{\"tags\":{},\"x\":1}}");

    assertThat(readRecords(SESSION, "json", Map.of(), directory.toString(), "key"))
        .containsExactly("a={\"tags\":{},\"x\":1}");
  }

  @Test
  void refusesMissingAlternativeOfGlob() throws IOException {
    writeFile("day=1/a.csv", "key\na\n");
    writeFile("day=2/b.csv", "key\nb\n");

    assertThatThrownBy(() -> readCsv("day={1,2,3}")).hasMessageContaining("day=3: no file");
    assertThat(readCsv("day={1,2}")).hasSize(2);
    assertThat(readCsv("day={1,2}/{a,b}*.csv")).hasSize(2);
  }

  @Test
  void acceptsMissingCombinationOfAlternatives() throws IOException {
    writeFile("2026/12/a.csv", "key\na\n");
    writeFile("2027/01/b.csv", "key\nb\n");

    assertThat(readCsv("{2026,2027}/{12,01}")).hasSize(2);
  }

  @Test
  void refusesMissingAlternativeBeforeWildcard() throws IOException {
    writeFile("day=1/a.csv", "key\na\n");

    assertThatThrownBy(() -> readCsv("day={1,2}/*.csv")).isInstanceOf(InputException.class);
  }

  @Test
  void checksAlternativesBelowExistingDirectoryWithGlobCharacters() throws IOException {
    writeFile("export[1]/day=1/a.csv", "key\na\n");
    writeFile("export[1]/day=2/b.csv", "key\nb\n");

    assertThat(readCsv("export[1]/day={1,2}/*.csv")).hasSize(2);
    assertThat(readCsv("export\\[1\\]/day={1,2}/*.csv")).hasSize(2);
    assertThatThrownBy(() -> readCsv("export[1]/day={1,3}/*.{csv,tsv}"))
        .hasMessageContaining("day=3: no file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          */day={1,2}         | */day=2: no file
          {a,b}/day={1,2}     | {a,b}/day=2: no file
          a/day=1/*.{csv,tsv} | *.tsv: no file
          a/{day=1,day=2}*    | day=2*: no file
          {a/day=1,b/day=1}   | b/day=1: no file
          a/{day={1,2},x}     | cannot be checked
          """)
  void refusesMissingAlternativeAfterWildcard(String glob, String expectedError)
      throws IOException {
    writeFile("a/day=1/a.csv", "key\na\n");
    writeFile("b/day=3/b.csv", "key\nb\n");

    assertThatThrownBy(() -> readCsv(glob)).hasMessageContaining(expectedError);
    assertThat(readCsv("*/day={1,3}")).hasSize(2);
  }

  @Test
  void refusesBracketsAfterWildcardThatAreAlsoAName() throws IOException {
    writeFile("a/export1/a.csv", "key\nb\n");
    assertThat(readCsv("*/export[1]")).containsExactly("b=");

    writeFile("a/export[1]/a.csv", "key\na\n");
    assertThatThrownBy(() -> readCsv("*/export[1]")).hasMessageContaining("Write \\[1\\]");
    assertThat(readCsv("*/export\\[1\\]")).containsExactly("a=");
  }

  @Test
  void existingDirectoryBeforeWildcardIsNotGlob() throws IOException {
    writeFile("export[1]/a.csv", "key\na\n");
    writeFile("export1/a.csv", "key\nb\n");

    assertThat(readCsv("export[1]/*.csv")).containsExactly("a=");
  }

  @Test
  @ExpectedToFail("One rebase mode applies to all files")
  void readsOldDatesOfBothCalendars() throws IOException {
    writeFirstDate("a", Map.of("writer.date.proleptic", "false"));
    writeFirstDate("b", Map.of());

    assertThat(readRecords(SESSION, "parquet", Map.of(), directory.toString(), "key"))
        .containsExactlyInAnyOrder("a=0001-01-01", "b=0000-12-30");
  }

  /**
   * The file has the columns key, y and z, and Spark's schema in its footer has key, x, z and y.
   */
  @Test
  void refusesColumnThatOnlyTheSparkSchemaHas() throws IOException {
    String file = Path.of("src/test/resources/dropped-column.parquet").toAbsolutePath().toString();
    SparkInput input = new SparkInput(SESSION, "parquet", Map.of(), LiveManifestLookup.NONE, file);

    assertThatThrownBy(
            () -> input.selectRecords(KeyDefinition.ofColumn("key"), List.of("x", "y"), null))
        .hasMessageContainingAll("'x'", "outdated type");
  }

  @Test
  void ignoresSparkSchemaWithUnknownType() throws IOException {
    String file =
        Path.of("src/test/resources/unknown-spark-type.parquet").toAbsolutePath().toString();

    assertThat(readRecords(SESSION, "parquet", Map.of(), file, "key"))
        .containsExactly("a={\"y\":3,\"z\":4}");
  }

  @Test
  void existingNameIsNotGlob() throws IOException {
    writeFile("export[1]/a.csv", "key\na\n");
    writeFile("export1/a.csv", "key\nb\n");

    assertThat(readCsv("export[1]")).containsExactly("a=");
    assertThat(readCsv("export[12]")).containsExactly("b=");
  }

  @Test
  void firstInputDecidesOrderOfMembers() throws IOException {
    SESSION.sql("SELECT 'a' AS key, 1 AS x, 2 AS y").write().parquet(directory + "/z");
    SESSION.sql("SELECT 'b' AS key, 2 AS y, 1 AS x").write().parquet(directory + "/b");
    SparkInput input =
        new SparkInput(
            SESSION,
            "parquet",
            Map.of(),
            LiveManifestLookup.NONE,
            directory + "/z",
            directory + "/b");

    assertThat(
            input
                .selectRecords(KeyDefinition.ofColumn("key"), List.of(), null)
                .selection()
                .valueColumns())
        .containsExactly("x", "y");
  }

  private void writeFirstDate(String key, Map<String, String> metadata) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message row { required binary key (STRING); required int32 value (DATE); }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(directory.resolve(key + ".parquet")))
            .withType(schema)
            .withExtraMetaData(metadata)
            .build()) {
      writer.write(new SimpleGroup(schema).append("key", key).append("value", FIRST_LEGACY_DAY));
    }
  }

  /** Writes a null, and a time of 1970-01-01. */
  private String writeInt96(String name, long nanosOfDay) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message row { required binary key (STRING); optional int96 value; }");
    Path file = directory.resolve(name);
    int julianDay = (int) LocalDate.EPOCH.getLong(JulianFields.JULIAN_DAY);
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(new SimpleGroup(schema).append("key", "a"));
      writer.write(
          new SimpleGroup(schema)
              .append("key", "b")
              .append("value", new NanoTime(julianDay, nanosOfDay)));
    }
    return file.toString();
  }

  private Path writeVersion2Pages() {
    Path output = directory.resolve("output");
    SESSION
        .sql("SELECT 'a' AS key, 'stored-value' AS value")
        .write()
        .option("compression", "none")
        .option("parquet.writer.version", "v2")
        .parquet(output.toString());
    return output;
  }

  /** Writes one row with a null value, which takes three bytes. */
  private Path writeAvro(String name, String valueType) throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                "{'type':'record','name':'row','fields':[{'name':'key','type':'string'},{'name':'value','type':['null',%s]}]}"
                    .formatted(valueType)
                    .replace('\'', '"'));
    GenericRecord row = new GenericData.Record(schema);
    row.put("key", "a");
    Path file = directory.resolve(name);
    try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(schema))) {
      writer.create(schema, file.toFile()).append(row);
    }
    return file;
  }

  private List<AvroSummary> readAvroSummaries() throws IOException {
    return SparkFileChecks.readAvroSummaries(
        SESSION, SparkListing.listInputs(SESSION, Map.of(), List.of(directory.toString())));
  }

  private List<String> readCsv(String glob) throws IOException {
    return readRecords(SESSION, "csv", Map.of(), directory + "/" + glob, "key");
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
  }

  private List<String> readPaddedRecords(ZeroPadding mode) throws IOException {
    return readRecords(SESSION, "parquet", Map.of(), directory.toString(), mode, List.of());
  }

  private void writeFixedLengthKey(String name, String key, boolean isFromFastparquet)
      throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message row { required fixed_len_byte_array(3) key; required binary value (STRING); }");
    Path file = directory.resolve(name);
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      writer.write(new SimpleGroup(schema).append("key", key).append("value", "x"));
    }
    if (isFromFastparquet) {
      // Both names have one length, so the footer stays valid.
      Files.writeString(
          file,
          Files.readString(file, StandardCharsets.ISO_8859_1).replace("parquet-mr ", "fastparquet"),
          StandardCharsets.ISO_8859_1);
    }
  }
}

package io.flipstore.spark;

import static io.flipstore.spark.SelectedRecords.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.input.InputSettings;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gives directories that Spark wrote to both builders' readers. */
class SparkInputTest {
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();

  @TempDir Path directory;

  @Test
  void refusesOutputOfUnfinishedJob() throws IOException {
    String output = directory.resolve("output").toString();
    String snapshot = directory.resolve("snapshot").toString();
    // The copy, made during the last task, is what a killed driver would leave.
    SESSION
        .range(0, 4, 1, 4)
        .filter(
            (FilterFunction<Long>)
                id -> {
                  if (id == 3) {
                    await()
                        .atMost(Duration.ofMinutes(1))
                        .until(() ->
                            new File(output).list((parent, name) -> name.startsWith("part-")).length
                                == 3);
                    await()
                        .atMost(Duration.ofMinutes(1))
                        .ignoreExceptions()
                        .untilAsserted(
                            () -> FileUtils.copyDirectory(new File(output), new File(snapshot)));
                  }
                  return true;
                })
        .write()
        .option("mapreduce.fileoutputcommitter.algorithm.version", "2")
        .json(output);

    assertThat(readJson(Map.of(), output)).hasSize(4);
    assertThatThrownBy(() -> readJson(Map.of(), snapshot))
        .hasMessageContainingAll("_temporary", "_SUCCESS");
    assertThatThrownBy(() ->
            FileSource.open(List.of(snapshot), InputSettings.DEFAULTS, BlobStoreSettings.DEFAULTS))
        .hasMessageContainingAll("_temporary", "_SUCCESS");
  }

  @Test
  void refusesPartitionOfDeltaTable() throws IOException {
    SESSION.range(2).write().parquet(directory + "/day=1");
    Files.createDirectory(directory.resolve("_delta_log"));
    assertThatThrownBy(() -> loadRows("parquet", directory + "/day=*"))
        .hasMessageContaining("Delta Lake");
  }

  @Test
  void loadsAddedColumnAndRefusesChangedType() throws IOException {
    for (String columns : List.of("1 AS id, 1 AS x", "2 AS id, 2 AS z")) {
      SESSION.sql("SELECT " + columns).write().mode("append").parquet(directory.toString());
    }
    assertThat(loadRows("parquet", directory.toString()).columns())
        .containsExactlyInAnyOrder("id", "x", "z");
    SESSION.sql("SELECT 3 AS id, 'text' AS x").write().mode("append").parquet(directory.toString());
    assertThatThrownBy(() -> loadRows("parquet", directory.toString()))
        .hasMessageContainingAll("CANNOT_MERGE_SCHEMAS", "'flipstore build'");
  }

  @Test
  void ambiguousCsvNamesItsOptionAndReadsWithIt() throws IOException {
    String output = directory.resolve("output").toString();
    SESSION
        .sql("SELECT r'C:\\dir, x' AS id, string(null) AS v")
        .write()
        .option("header", true)
        .option("nullValue", "\\N")
        .csv(output);
    assertThatThrownBy(() -> readCsv(Map.of(), output)).hasMessageContaining("escape=\\");
    assertThatThrownBy(() -> readCsv(Map.of("escape", "\\"), output))
        .hasMessageContainingAll("\\N", "--option nullValue=");
    assertThat(readCsv(Map.of("escape", "\\", "nullValue", "\\N"), output))
        .containsExactly("C:\\dir, x=");
  }

  @Test
  void refusesRepeatedHeaderAndPostgresEscapes() throws IOException {
    String concatenated = writeFile("a.csv", "id,age,income\na,30,500\nid,income,age\nb,720,41\n");
    String copy = writeFile("a.tsv", "id\tv\na\tx\\ny\nb\t\\N\n");

    assertThatThrownBy(() -> readCsv(Map.of(), concatenated))
        .hasMessageContainingAll("repeats the header", "--option enforceSchema=false");
    assertThat(readCsv(Map.of("enforceSchema", "false"), concatenated)).hasSize(3);
    assertThatThrownBy(() -> readCsv(Map.of("sep", "\t", "nullValue", "\\N"), copy))
        .hasMessageContaining("'--escape postgres' is only in 'flipstore build'");
  }

  @Test
  void joinsNestedAndPlainKeyColumns() throws IOException {
    for (String format : List.of("parquet", "json")) {
      String output = directory.resolve(format).toString();
      SESSION
          .sql("SELECT named_struct('id', 7) AS user, 'US' AS country, 'x' AS value")
          .write()
          .format(format)
          .save(output);

      assertThat(
              SelectedRecords.readRecords(SESSION, format, Map.of(), output, "country", "user.id"))
          .containsExactly("US:7=x");
    }
  }

  @Test
  void refusesColumnOrientedJson() throws IOException {
    Dataset<Row> rows =
        SESSION.read().json(writeFile("a.json", "{\"id\":{\"0\":\"a\"},\"v\":{\"0\":5}}"));
    Header header = new Header("DataFrame", List.of("id", "v"), "");
    ColumnMapping mapping =
        ColumnSelection.selectColumns(
                header, KeyDefinition.ofColumn("id"), List.of(), LiveManifestLookup.NONE)
            .mapColumns(header);
    assertThatThrownBy(() -> SelectedRecords.readRecords(EncodedRows.selectRows(rows, mapping)))
        .hasMessageContaining("orient='records'");
    assertThatThrownBy(() -> readJson(Map.of(), directory + "/a.json"))
        .hasMessageContaining("orient='records'");
  }

  @Test
  void skipsMetadataFilesAndKeepsDirectoryColumns() throws IOException {
    writeFile("snapshot/snapshot-20270108/part-0.csv", "id\nother\n");
    writeFile("export/day=1/q[1].json", "{\"id\":\"a\"}");
    writeFile("export/day=1/q[1].csv.metadata", "binary\ncontent\n");
    writeFile("export/manifest", "{\"entries\":[{\"url\":\"s3://b/day=1/q[1].json\"}]}");
    assertThat(readJson(Map.of(), directory + "/export")).containsExactly("a=1");
    writeFile("snapshot/snapshot-1", "{}");
    writeFile("schema/schema-0", "{}");
    assertThatThrownBy(() -> readJson(Map.of(), directory + "/export"))
        .hasMessageContaining("Paimon");
  }

  @Test
  void nullDirectoryNamesItsOptionAndReadsWithIt() throws IOException {
    writeFile("tier=NULL/data_0.json", "{\"id\":\"a\"}");
    writeFile("tier=gold/data_0.json", "{\"id\":\"b\"}");
    assertThatThrownBy(() -> readJson(Map.of(), directory.toString()))
        .hasMessageContainingAll("NULL", "--option nullValue=");
    assertThat(readJson(Map.of("nullValue", "NULL"), directory.toString()))
        .containsExactlyInAnyOrder("a=", "b=gold");
    assertThat(readJson(Map.of("nullValue", ""), directory.toString()))
        .containsExactlyInAnyOrder("a=NULL", "b=gold");
  }

  @Test
  void directoryColumnKeepsLeadingZeros() throws IOException {
    writeFile("id=02134/month=09/day=7/a.csv", "v\nx\n");
    writeFile("id=10001/month=10/day=8/a.csv", "v\ny\n");

    String firstRecord = "02134={\"v\":\"x\",\"month\":\"09\",\"day\":7}";
    assertThat(readCsv(Map.of(), directory.toString()))
        .containsExactlyInAnyOrder(firstRecord, "10001={\"v\":\"y\",\"month\":\"10\",\"day\":8}");
    assertThat(readCsv(Map.of("basePath", directory.toString()), directory + "/id=0*"))
        .containsExactly(firstRecord);
  }

  @Test
  void directoryColumnOfParquetKeepsLeadingZeros() throws IOException {
    SESSION.sql("SELECT 'x' AS v").write().parquet(directory + "/id=02134/month=09/day=7");
    SESSION.sql("SELECT 'y' AS v").write().parquet(directory + "/id=10001/month=10/day=8");

    assertThat(loadRows("parquet", directory.toString()).collectAsList())
        .containsExactlyInAnyOrder(
            RowFactory.create("x", "02134", "09", 7), RowFactory.create("y", "10001", "10", 8));
    assertThat(
            loadRows("parquet", Map.of("basePath", directory.toString()), directory + "/id=0*")
                .collectAsList())
        .containsExactly(RowFactory.create("x", "02134", "09", 7));
  }

  @Test
  void sparksReaderSkipsManifestAndKeepsDirectoryColumns() throws IOException {
    Path partition = Files.createDirectory(directory.resolve("day=1"));
    Files.copy(Path.of("src/test/resources/unknown-spark-type.parquet"), partition.resolve("q[1]"));
    writeFile("manifest", "{\"entries\":[{\"url\":\"s3://b/day=1/q[1]\"}]}");

    assertThat(readRecords(SESSION, "parquet", Map.of(), directory.toString(), "key"))
        .containsExactly("a={\"y\":3,\"z\":4,\"day\":1}");
  }

  @Test
  void prefixOfFileNamesNamesTheGlob() throws IOException {
    writeFile("venue_0000_part_00", "id\na\n");

    assertThatThrownBy(() -> readCsv(Map.of(), directory + "/venue_"))
        .hasMessageContaining("append *");
    assertThat(readCsv(Map.of(), directory + "/venue_*")).containsExactly("a=");
  }

  @Test
  void globRefusesGapButAcceptsSubset() throws IOException {
    writeFile("part-00000.csv", "id\na\n");
    writeFile("part-00002.csv", "id\nc\n");
    writeFile("other_0.csv", "id\nd\n");
    assertThatThrownBy(() -> readCsv(Map.of(), directory + "/part-*"))
        .hasMessageContaining("has no part 1");
    assertThat(readCsv(Map.of(), directory + "/other_*")).hasSize(1);

    Path marker = Path.of(writeFile("_SUCCESS", ""));
    assertThat(readCsv(Map.of(), directory + "/part-*")).hasSize(2);
    Files.delete(marker);
    writeFile("part-00001.csv", "id\nb\n");
    assertThat(readCsv(Map.of(), directory + "/part-0000[02]*"))
        .containsExactlyInAnyOrder("a=", "c=");
  }

  @Test
  void globRefusesStalePartThatItMatches() throws IOException {
    writeFile("data_0.csv", "id\na\n");
    Files.setLastModifiedTime(Path.of(writeFile("data_1.csv", "id\nb\n")), FileTime.fromMillis(0));

    assertThatThrownBy(() -> readCsv(Map.of(), directory + "/data_*"))
        .hasMessageContaining("data_1.csv and all later parts");
    assertThat(readCsv(Map.of(), directory + "/data_0*")).hasSize(1);
  }

  @Test
  void fileColumnOverridesDirectory() throws IOException {
    for (String format : List.of("parquet", "orc", "csv", "json")) {
      String root = directory + "/" + format;
      for (String path :
          List.of("/all/country=NULL", "/some/COUNTRY=us/day=7/city=Z%C3%BCrich 1+1")) {
        SESSION
            .sql("SELECT 'US' AS country, 'a' AS id")
            .write()
            .option("header", true)
            .format(format)
            .save(root + path);
      }

      assertThat(readRecords(SESSION, format, Map.of(), root + "/all", "id"))
          .containsExactly("a=US");
      assertThat(readRecords(SESSION, format, Map.of(), root + "/some", "id"))
          .containsExactly("a={\"country\":\"US\",\"day\":7,\"city\":\"Z\u00fcrich 1+1\"}");
    }
  }

  @Test
  void refusesDirectoryColumnThatOnlySomeFilesHave() {
    SESSION.sql("SELECT 'a' AS id, 'US' AS country").write().parquet(directory + "/country=us");
    SESSION.sql("SELECT 'b' AS id").write().parquet(directory + "/country=de");

    assertThatThrownBy(() -> loadRows("parquet", directory.toString()))
        .hasMessageContainingAll("country=de", "other files have");
  }

  @Test
  void reportsFileThatChangedAfterTheListing() throws IOException {
    writeFile("a.csv", "id\na\n");
    SparkInput input =
        new SparkInput(SESSION, "csv", Map.of(), LiveManifestLookup.NONE, directory.toString());
    input.checkUnchanged();

    writeFile("b.csv", "id\nb\n");
    assertThatThrownBy(input::checkUnchanged).hasMessageContaining("b.csv: the input changed");
    writeFile("a.csv", "id\nchanged\n");
    assertThatThrownBy(input::checkUnchanged).hasMessageContaining("a.csv: the file changed");
  }

  @Test
  void readsOnlyCommittedFilesOfStreamingOutput() throws Exception {
    writeFile("source/a.txt", "a\n");
    String output = directory + "/output";
    StreamingQuery query =
        SESSION
            .readStream()
            .text(directory + "/source")
            .writeStream()
            .format("json")
            .option("checkpointLocation", directory + "/checkpoint")
            .start(output);
    query.processAllAvailable();
    query.stop();
    writeFile("output/part-uncommitted.json", "{\"value\":\"bbbb\"}");

    SparkInput input = new SparkInput(SESSION, "json", Map.of(), LiveManifestLookup.NONE, output);
    assertThat(
            SelectedRecords.readRecords(
                input.selectRecords(KeyDefinition.ofColumn("value"), List.of(), null).records()))
        .singleElement()
        .asString()
        .matches(".=");
  }

  @Test
  void columnOfTypeVoidIsNull() throws IOException {
    Dataset<Row> rows = SESSION.sql("SELECT 'k' AS key, NULL AS a, array() AS b, array(NULL) AS c");
    Header header = new Header("DataFrame", List.of(rows.columns()), "");
    ColumnSelection selection =
        ColumnSelection.selectColumns(header, null, List.of(), LiveManifestLookup.NONE);

    assertThat(
            SelectedRecords.readRecords(EncodedRows.selectRows(rows, selection.mapColumns(header))))
        .containsExactly("k={\"a\":null,\"b\":[],\"c\":[null]}");
  }

  @Test
  void wideFileGetsSmallerBatches() throws IOException {
    String[] columns =
        IntStream.range(0, 256).mapToObj(index -> "id AS c" + index).toArray(String[]::new);
    SESSION.range(0, 1, 1, 1).selectExpr(columns).write().parquet(directory + "/wide");
    SparkSession session = SESSION.newSession();

    new SparkInput(session, "parquet", Map.of(), LiveManifestLookup.NONE, directory + "/wide")
        .loadRows();

    assertThat(session.conf().get("spark.sql.parquet.columnarReaderBatchSize")).isEqualTo("2049");
  }

  private String writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text).toString();
  }

  private static List<String> readCsv(Map<String, String> options, String input)
      throws IOException {
    return readRecords(SESSION, "csv", options, input, "id");
  }

  private static List<String> readJson(Map<String, String> options, String input)
      throws IOException {
    return readRecords(SESSION, "json", options, input, "id");
  }

  private static Dataset<Row> loadRows(String format, String input) throws IOException {
    return loadRows(format, Map.of(), input);
  }

  private static Dataset<Row> loadRows(String format, Map<String, String> options, String input)
      throws IOException {
    return new SparkInput(SESSION, format, options, LiveManifestLookup.NONE, input).loadRows();
  }
}

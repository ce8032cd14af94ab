package io.flipstore.spark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;

/**
 * A producer's Spark job, for the integration tests. For each table and version it writes TABLE/N,
 * and TABLE/N.expected with one JSON object for each row that Spark reads from that directory.
 */
public final class ExportJob {
  private static final int ROW_COUNT = 3_000;
  private static final List<String> TEXTS =
      List.of(
          "plain",
          "C:\\dir, x",
          "{\"x\":1}",
          "ends with \\",
          "a,b\\",
          "\\\\host\\share",
          "\\\",\"",
          "\"",
          "two\nlines",
          "tab\there",
          " padded ",
          "é😀",
          "#comment",
          "null");

  private ExportJob() {}

  public static void main(String[] arguments) throws IOException {
    try (SparkSession session = createLocalSession()) {
      for (int version = 1; version <= 2; version++) {
        exportVersion(session, Path.of(arguments[0]), version);
      }
      exportParquetAndJson(session, Path.of(arguments[0]), 3);
    }
  }

  static SparkSession createLocalSession() {
    return SparkSession.builder()
        .master("local[2]")
        .config("spark.ui.enabled", "false")
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.sql.session.timeZone", "America/Los_Angeles")
        .getOrCreate();
  }

  private static void exportParquetAndJson(SparkSession session, Path root, int version)
      throws IOException {
    Dataset<Row> rows = createRows(session, version);
    String parquet = root + "/parquet/" + version;
    rows.write().parquet(parquet);
    writeExpectedRows(parquet, session.read().parquet(parquet));

    String json = root + "/json/" + version;
    rows.write().json(json);
    writeExpectedRows(json, session.read().json(json));
  }

  private static void exportVersion(SparkSession session, Path root, int version)
      throws IOException {
    exportParquetAndJson(session, root, version);
    Dataset<Row> rows = createRows(session, version);

    String csv = root + "/csv/" + version;
    Dataset<Row> flatRows = rows.select("id", "text", "count", "ratio", "day");
    flatRows.write().csv(csv);
    writeExpectedRows(
        csv, session.read().option("multiLine", true).csv(csv).toDF(flatRows.columns()));

    String partitioned = root + "/partitioned/" + version;
    rows.selectExpr("id", "text", "int(id % 2) AS parity", "count")
        .coalesce(1)
        .write()
        .partitionBy("parity", "text")
        .parquet(partitioned);
    writeExpectedRows(partitioned, session.read().parquet(partitioned));

    String legacy = root + "/legacy/" + version;
    SparkSession legacySession = session.newSession();
    legacySession.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
    legacySession.conf().set("spark.sql.parquet.int96RebaseModeInWrite", "LEGACY");
    legacySession
        .conf()
        .set("spark.sql.parquet.outputTimestampType", version == 1 ? "INT96" : "TIMESTAMP_MICROS");
    createRows(legacySession, version).write().parquet(legacy);
    writeExpectedRows(legacy, session.read().parquet(legacy));
  }

  /** Each version removes and adds a tenth of the keys, and changes every value. */
  private static Dataset<Row> createRows(SparkSession session, int version) {
    long firstId = (long) version * ROW_COUNT / 10;
    return session
        .range(firstId, firstId + ROW_COUNT, 1, 3)
        .withColumn("n", functions.expr("int(id) - " + (firstId + version - 1)))
        .withColumn("texts", functions.lit(TEXTS.toArray(String[]::new)))
        .selectExpr(
            "id",
            "get(texts, n % (size(texts) + 1)) AS text",
            "if(n % 4 = 0, null, 9223372036854775807 - id) AS count",
            "n / 7 AS ratio",
            "n % 2 = 0 AS flag",
            "cast(n / 4 AS decimal(9, 2)) AS price",
            "unhex(hex(n)) AS bytes",
            "date_add(date'0001-01-01', abs(n) * 251) AS day",
            "timestamp_micros(-62135000000000000 + abs(n) * 21700000001000 + 1) AS instant",
            "if(n % 5 = 0, null, array(n, null)) AS list",
            "named_struct('day', date'1000-03-01', 'n', n) AS struct");
  }

  private static void writeExpectedRows(String directory, Dataset<Row> rows) throws IOException {
    Map<String, String> options =
        Map.of(
            "ignoreNullFields",
            "false",
            "timeZone",
            "UTC",
            "timestampFormat",
            "yyyy-MM-dd'T'HH:mm:ss.SSSSSSXXX");
    Files.write(
        Path.of(directory + ".expected"),
        rows.select(functions.to_json(functions.struct("*"), options))
            .as(Encoders.STRING())
            .collectAsList());
  }
}

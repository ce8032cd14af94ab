package io.flipstore.spark;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A user's Spark job. It builds one table per scenario and writes TABLE.result for each. */
public final class ScenarioJob {
  static final int ROW_COUNT = 20_000;
  static final int PARTITION_COUNT = 7;

  private interface Build {
    String runBuild() throws IOException;
  }

  private final Path configurationFile;

  private ScenarioJob(Path configurationFile) {
    this.configurationFile = configurationFile;
  }

  public static void main(String[] arguments) throws IOException {
    try (SparkSession session =
        SparkSession.builder()
            .config("spark.plugins", FaultPlugin.class.getName())
            .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
            .config("spark.speculation", "true")
            .config("spark.speculation.quantile", "0.5")
            .config("spark.speculation.efficiency.enabled", "false")
            .config("spark.shuffle.io.maxRetries", "0")
            .config("spark.locality.wait", "0")
            .config(
                "spark.executor.extraJavaOptions",
                "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Duser.timezone=Asia/Tokyo")
            .config("spark.sql.session.timeZone", "UTC")
            .getOrCreate()) {
      new ScenarioJob(Path.of(arguments[0])).runScenarios(session);
    }
  }

  private void runScenarios(SparkSession session) throws IOException {
    String inputDirectory = configurationFile.resolveSibling("input").toString();
    createRows(session).write().option("parquet.block.size", 64 * 1024).parquet(inputDirectory);
    Dataset<Row> rows = session.read().parquet(inputDirectory);

    buildTable("repeated", rows.union(rows));
    buildTable("retry", rows.filter((FilterFunction<Row>) ScenarioJob::failFirstAttempt));
    for (String fault : List.of("stall", "kill")) {
      injectFault(session, fault);
      buildTable(fault, rows);
    }
    buildTable("patched", rows.where("id % 50 != 0"));
    buildTable("patched", rows);
    buildTable("empty", rows.where("length(text) > 99"));
    buildTable("conflict", rows.selectExpr("id % 3", "text"));
    buildTable("null", rows.selectExpr("optional", "text"));
    Dataset<Row> randomRows = rows.filter((FilterFunction<Row>) row -> new Random().nextBoolean());
    buildTable("random", randomRows);
    injectFault(session, "lose-shuffle");
    buildTable("changing", randomRows);
    rebuildRewrittenFiles(session);
  }

  private void injectFault(SparkSession session, String fault) throws IOException {
    session
        .sparkContext()
        .setLocalProperty(
            FaultPlugin.FAULT_FILE_PROPERTY,
            Files.createFile(configurationFile.resolveSibling(fault)).toString());
  }

  private void rebuildRewrittenFiles(SparkSession session) throws IOException {
    Path export = Files.createDirectory(configurationFile.resolveSibling("export"));
    Files.writeString(export.resolve("data_0.csv"), "key\na\n");
    Files.writeString(export.resolve("data_1.csv"), "key\ndeleted\n");
    SparkTableBuilder builder = new SparkTableBuilder(configurationFile.toString()).expectRows(2);
    Build build =
        () -> builder.buildFromPaths("rewritten", session, "csv", Map.of(), export.toString());
    build.runBuild();
    Files.writeString(export.resolve("data_0.csv"), "key\na\nb\n");
    writeResult("rewritten", build);
    builder.allowPartialRewrite();
    writeResult("row_count", build);
  }

  private static boolean failFirstAttempt(Row row) {
    if (row.getLong(0) == Long.MAX_VALUE - 100 && TaskContext.get().attemptNumber() == 0) {
      throw new IllegalStateException("Injected task failure");
    }
    return true;
  }

  private static Dataset<Row> createRows(SparkSession session) {
    return session
        .range(0, ROW_COUNT, 1, 4)
        .toDF("n")
        .selectExpr(
            "9223372036854775807 - n AS id",
            "concat('é\"', n) AS text",
            "unhex('ff00') AS bytes",
            "if(n % 2 = 0, null, int(n)) AS optional",
            "n % 2 = 0 AS flag",
            "tinyint(-1) AS `dotted.name`",
            "2e23 AS large",
            "float(n / 10) AS fraction",
            "cast(n / 4 AS decimal(9, 2)) AS price",
            "cast(n AS decimal(30, 1)) AS total",
            "date_from_unix_date(int(n)) AS day",
            "timestamp_micros(n) AS instant",
            "cast(timestamp_seconds(60 * n) AS timestamp_ntz) AS local_time",
            "if(n % 5 = 0, null, array(array(n, null), array(), null)) AS lists",
            "map(2, named_struct('day', date_from_unix_date(1)), 1, null) AS map",
            "named_struct('b', array(named_struct('c', 'x')), 'a', map('k', array(1.5))) AS struct");
  }

  private void buildTable(String table, Dataset<Row> rows) throws IOException {
    writeResult(
        table,
        () ->
            new SparkTableBuilder(configurationFile.toString())
                .keyColumn(rows.columns()[0])
                .partitionCount(PARTITION_COUNT)
                .build(table, rows));
  }

  private void writeResult(String scenario, Build build) throws IOException {
    String result;
    try {
      result = build.runBuild();
    } catch (InputException e) {
      result = e.getMessage();
    }
    Files.writeString(configurationFile.resolveSibling(scenario + ".result"), result);
  }
}

package io.flipstore.spark;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.flipstore.input.ZeroPadding;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.PrintableText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.SparkSession;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The main class for {@code spark-submit}. */
@Command(
    name = "spark-submit flipstore-spark.jar",
    description = "Build a table on Spark and print its build id as JSON.")
public final class SparkBuildMain implements Callable<Integer> {

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @Parameters(index = "0", paramLabel = "TABLE", description = "Table name.")
  private String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "INPUT",
      description = "Paths that Spark can read.")
  private String[] inputs;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      defaultValue = "${env:FLIPSTORE_CONFIG}",
      description = "Configuration file. Default: FLIPSTORE_CONFIG.")
  private String configurationFile;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, json, parquet, orc, avro, or a table source such as delta. Default: parquet.")
  private String format = "parquet";

  @Option(
      names = "--option",
      paramLabel = "NAME=VALUE",
      description = "Option of the data source. Repeatable.")
  private Map<String, String> readerOptions = new HashMap<>();

  @Option(names = "--key", paramLabel = "COLUMN", description = "As for 'flipstore build'.")
  private List<String> keyNames = new ArrayList<>();

  @Option(names = "--key-separator", paramLabel = "TEXT", description = "As for 'flipstore build'.")
  private Optional<String> keySeparator;

  @Option(names = "--value", paramLabel = "COLUMN", description = "As for 'flipstore build'.")
  private List<String> valueColumns = new ArrayList<>();

  @Option(names = "--partitions", paramLabel = "COUNT", description = "As for 'flipstore build'.")
  private Optional<Integer> partitionCount;

  @Option(names = "--base", paramLabel = "BUILD", description = "As for 'flipstore build'.")
  private Optional<String> base;

  @Option(names = "--expect-rows", paramLabel = "COUNT", description = "As for 'flipstore build'.")
  private Optional<Long> expectedRowCount;

  @Option(names = "--allow-partial-rewrite", description = "As for 'flipstore build'.")
  private boolean allowsPartialRewrite;

  @Option(names = "--zero-padding", paramLabel = "MODE", description = "As for 'flipstore build'.")
  private Optional<ZeroPadding> zeroPadding;

  public static void main(String[] arguments) {
    CommandLine commandLine =
        new CommandLine(new SparkBuildMain())
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true);
    commandLine.setExecutionExceptionHandler((error, command, parseResult) -> {
      if (!(error instanceof IOException
          || error instanceof IllegalArgumentException
          || error instanceof SparkThrowable)) {
        throw error;
      }
      command
          .getErr()
          .println("error: " + PrintableText.escapeLines(String.valueOf(error.getMessage())));
      return CommandLine.ExitCode.SOFTWARE;
    });
    int exitCode = commandLine.execute(arguments);
    // In YARN's cluster mode, even exit code 0 would mark the application as failed.
    if (exitCode != CommandLine.ExitCode.OK) {
      System.exit(exitCode);
    }
  }

  @Override
  public Integer call() throws IOException {
    Limits.checkTableName(table);
    SparkTableBuilder builder = new SparkTableBuilder(configurationFile);
    keyNames.forEach(builder::addKeyColumn);
    keySeparator.ifPresent(builder::keySeparator);
    valueColumns.forEach(builder::valueColumn);
    partitionCount.ifPresent(builder::partitionCount);
    base.ifPresent(builder::base);
    expectedRowCount.ifPresent(builder::expectRows);
    zeroPadding.ifPresent(builder::setZeroPadding);
    if (allowsPartialRewrite) {
      builder.allowPartialRewrite();
    }
    try (SparkSession session =
        SparkSession.builder().appName("flipstore build " + table).getOrCreate()) {
      System.out.println(
          new ObjectMapper()
              .createObjectNode()
              .put("table", table)
              .put(
                  "build_id",
                  builder.buildFromPaths(table, session, format, readerOptions, inputs)));
    }
    return CommandLine.ExitCode.OK;
  }
}

package io.flipstore.spark;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** Builds each case as {@link SparkBuildMain} does, in one session, and writes TABLE.result. */
public final class ParityJob {
  /** {@code fault} is empty, or the name of a file for {@link FaultPlugin}. */
  record Case(
      String table,
      String input,
      String format,
      String keyColumn,
      List<String> valueColumns,
      Map<String, String> options,
      String fault)
      implements Serializable {}

  private ParityJob() {}

  public static void main(String[] arguments) throws Exception {
    Path configurationFile = Path.of(arguments[0]);
    try (SparkSession session =
            SparkSession.builder()
                .config("spark.plugins", FaultPlugin.class.getName())
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.shuffle.io.maxRetries", "0")
                .config("spark.locality.wait", "0")
                .config("spark.sql.files.ignoreCorruptFiles", "true")
                .config(
                    "spark.executor.extraJavaOptions", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC")
                .getOrCreate();
        ObjectInputStream cases =
            new ObjectInputStream(Files.newInputStream(Path.of(arguments[1])))) {
      for (Case test : (Case[]) cases.readObject()) {
        Files.writeString(
            configurationFile.resolveSibling(test.table() + ".result"),
            buildCase(session, configurationFile, test));
      }
    }
  }

  private static String buildCase(SparkSession session, Path configurationFile, Case test)
      throws IOException {
    if (!test.fault().isEmpty()) {
      session
          .sparkContext()
          .setLocalProperty(
              FaultPlugin.FAULT_FILE_PROPERTY,
              Files.createFile(configurationFile.resolveSibling(test.fault())).toString());
    }
    SparkTableBuilder builder =
        new SparkTableBuilder(configurationFile.toString()).keyColumn(test.keyColumn());
    test.valueColumns().forEach(builder::valueColumn);
    try {
      return builder.buildFromPaths(
          test.table(), session, test.format(), test.options(), test.input());
    } catch (Exception e) { // Spark does not declare its checked exceptions.
      return "error: " + e.getMessage();
    }
  }
}

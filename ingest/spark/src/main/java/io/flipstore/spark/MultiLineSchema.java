package io.flipstore.spark;

import io.flipstore.input.InputException;
import java.beans.Expression;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.python.PythonUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat;
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * Infers the schema of CSV or JSON with the option multiLine. Spark's inference takes each listed
 * path for a glob, so it finds no file or another one for a name such as {@code venue_[0].csv}.
 */
final class MultiLineSchema {
  private MultiLineSchema() {}

  /**
   * Returns empty if Spark's own inference reads exactly {@code files}.
   *
   * @param readerOptions the options of Spark's reader, whose keys ignore case
   */
  static Optional<StructType> inferSchema(
      SparkSession session,
      String format,
      Map<String, String> readerOptions,
      Collection<HadoopFile> files)
      throws InputException {
    if (!(format.equals("csv") || format.equals("json"))
        || !Boolean.parseBoolean(readerOptions.get("multiLine"))
        || files.stream()
            .allMatch(file -> SparkListing.escapeGlob(file).equals(file.getPath().toString()))) {
      return Optional.empty();
    }
    List<FileStatus> statuses =
        files.stream()
            .map(file ->
                new FileStatus(
                    file.sizeBytes(), false, 1, 0, 0, new Path(SparkListing.escapeGlob(file))))
            .toList();
    try {
      // The type Seq in these two signatures differs between Scala 2.12 and 2.13.
      Object sequence = callMethod(PythonUtils.class, "toSeq", statuses);
      Option<?> schema =
          (Option<?>)
              callMethod(
                  format.equals("csv") ? new CSVFileFormat() : new JsonFileFormat(),
                  "inferSchema",
                  session,
                  PythonUtils.toScalaMap(readerOptions),
                  sequence);
      return Optional.of((StructType) schema.get());
    } catch (Exception e) { // Spark does not declare its checked exceptions.
      throw new InputException("Cannot infer the columns of the input: " + e.getMessage(), e);
    }
  }

  private static Object callMethod(Object target, String name, Object... arguments)
      throws Exception {
    return new Expression(target, name, arguments).getValue();
  }
}

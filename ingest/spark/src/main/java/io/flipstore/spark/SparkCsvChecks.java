package io.flipstore.spark;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.functions;

/** Refuses CSV that has more than one reading, unless the user has set the option that decides. */
final class SparkCsvChecks {
  private final Map<String, String> options;
  private final String[] positionalNames;
  private final List<Column> problems = new ArrayList<>();

  private SparkCsvChecks(Map<String, String> options, int columnCount) {
    this.options = options;
    // Positional names avoid quoting.
    positionalNames =
        IntStream.range(0, columnCount).mapToObj(index -> "column" + index).toArray(String[]::new);
  }

  /** Reads {@code rows} at most once. {@code options} must ignore the case of its keys. */
  static void checkRows(Dataset<Row> rows, Map<String, String> options) throws InputException {
    SparkCsvChecks checks = new SparkCsvChecks(options, rows.columns().length);
    checks.addEscapeChecks();
    checks.addRepeatedHeaderCheck(rows.columns());
    if (checks.problems.isEmpty()) {
      return;
    }
    List<Row> found =
        rows.toDF(checks.positionalNames)
            .select(functions.coalesce(checks.problems.toArray(Column[]::new)).as("problem"))
            .filter(functions.col("problem").isNotNull())
            .takeAsList(1);
    if (!found.isEmpty()) {
      throw new InputException("The CSV input is ambiguous: " + found.get(0).getString(0));
    }
  }

  private void addEscapeChecks() {
    String delimiter = options.getOrDefault("sep", options.getOrDefault("delimiter", ","));
    if (CsvSettings.mayBePostgresText(
        delimiter.charAt(0), List.of(options.getOrDefault("nullValue", "")))) {
      addCheck(
          "escape",
          matchAnyField("\\A(?:[^\\\\]*+\\\\[bfnrtv\\\\])++[^\\\\]*+\\z"),
          "a field has backslash sequences. Spark cannot decode those of PostgreSQL's COPY, so build such a file with 'flipstore build --escape postgres'. For another file, pass --option 'escape=\\' for Spark's escaping, or --option 'escape=\"' for RFC 4180");
    }
    addCheck(
        "escape",
        matchAnyField("\\\\[\\\\\"]"),
        "a backslash precedes a quote or a backslash; pass --option 'escape=\\' for Spark's escaping, or --option 'escape=\"' for RFC 4180");
    addCheck(
        "nullValue",
        matchAnyField("\\A\\\\N\\z"),
        "a field is \\N; pass --option 'nullValue=\\N' if that means null, or --option nullValue= if it is text");
  }

  private void addRepeatedHeaderCheck(String[] columnNames) {
    Column names =
        functions.lit(
            Stream.of(columnNames)
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toArray(String[]::new));
    Column fields = mapFields(field -> functions.lower(functions.ltrim(field, "\ufeff")));
    addCheck(
        "enforceSchema",
        functions
            .size(functions.array_intersect(fields, names))
            .gt(Math.max(1, columnNames.length / 2)),
        "a row repeats the header's names, as in concatenated files; pass the files separately, or --option enforceSchema=false if the row is data");
  }

  private void addCheck(String option, Column condition, String problem) {
    if (!options.containsKey(option)) {
      problems.add(functions.when(condition, problem));
    }
  }

  private Column matchAnyField(String regex) {
    return functions.array_contains(mapFields(field -> field.rlike(regex)), true);
  }

  private Column mapFields(UnaryOperator<Column> function) {
    return functions.array(
        Stream.of(positionalNames)
            .map(name -> function.apply(functions.col(name).cast("string")))
            .toArray(Column[]::new));
  }
}

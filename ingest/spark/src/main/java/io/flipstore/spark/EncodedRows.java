package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.InputFormat;
import io.flipstore.input.RecordSink;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowStatistics;
import java.io.IOException;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.functions;

/** The rows of a DataFrame, and how to encode them as records. */
record EncodedRows(
    SparkSession session,
    JavaRDD<InternalRow> rows,
    RowConverter converter,
    List<ColumnType> valueTypes,
    long jsonFileCount)
    implements SparkRecords {

  private record Validation(
      RecordTotals totals, MalformedRows malformedRows, RowStatistics statistics)
      implements Serializable {
    Validation(RowStatistics statistics) {
      this(new RecordTotals(), new MalformedRows(), statistics);
    }

    void addValidation(Validation other) {
      totals.addTotals(other.totals);
      malformedRows.addRows(other.malformedRows);
      statistics.addStatistics(other.statistics);
    }
  }

  static EncodedRows selectRows(Dataset<?> dataset, ColumnMapping mapping) {
    return selectRows(dataset, mapping, FileSchemas.createUniform(dataset.schema()));
  }

  static EncodedRows selectRows(
      Dataset<?> dataset, ColumnMapping mapping, FileSchemas fileSchemas) {
    // Positional names avoid quoting, and constants let Spark skip the columns that are not used.
    String[] names =
        IntStream.rangeClosed(0, mapping.columnNames().size())
            .mapToObj(index -> "column" + index)
            .toArray(String[]::new);
    Column[] columns = new Column[names.length];
    Arrays.fill(columns, functions.lit(0));
    mapping.getSelectedIndexes().forEach(index -> columns[index] = functions.col(names[index]));
    columns[names.length - 1] = functions.col(names[names.length - 1]);
    RowConverter converter = new RowConverter(mapping, dataset.schema(), fileSchemas.schemas());
    // Internal rows keep strings as bytes, and dates independent of the JVM's time zone.
    return new EncodedRows(
        dataset.sparkSession(),
        dataset
            .select(functions.col("*"), fileSchemas.schemaIndex())
            .toDF(names)
            .select(columns)
            .queryExecution()
            .toRdd()
            .toJavaRDD(),
        converter,
        mapping.valueIndexes().stream()
            .map(index -> SparkTypes.getType(dataset.schema().fields()[index].dataType()))
            .toList(),
        Arrays.stream(dataset.inputFiles()).filter(InputFormat.JSONL::matchesFileName).count());
  }

  @Override
  public JavaRDD<Row> mapRecords(HashShuffle.RecordMapper mapper) {
    RowConverter rowConverter = converter;
    return rows.map(row -> {
      String problem = rowConverter.emitRow(row, mapper);
      if (problem != null) {
        throw new InputException("The DataFrame changed during the build: " + problem);
      }
      return requireNonNull(mapper.pollRow());
    });
  }

  @Override
  public Summary validateRows(long hashSeed) throws IOException {
    RowConverter rowConverter = converter;
    JavaRDD<Validation> results =
        rows.mapPartitions(
            partition -> List.of(validatePartition(partition, rowConverter, hashSeed)).iterator());
    Validation validation = new Validation(new RowStatistics(valueTypes.size()));
    TaskResults.collectResults(results, Validation.class).forEach(validation::addValidation);
    validation.malformedRows().checkEmpty();
    validation.statistics().checkRowOriented("DataFrame", jsonFileCount);
    return new Summary(
        validation.totals(),
        validation
            .statistics()
            .createSummary(converter.getEncoder().getMapping().valueNames(), valueTypes));
  }

  private static Validation validatePartition(
      Iterator<InternalRow> partition, RowConverter converter, long hashSeed) throws IOException {
    Validation validation = new Validation(converter.getEncoder().getStatistics());
    RecordSink sink = validation.totals().createSink(hashSeed);

    for (long row = 1; partition.hasNext(); row++) {
      String problem = converter.emitRow(partition.next(), sink);
      if (problem != null) {
        validation
            .malformedRows()
            .addRow("DataFrame partition " + TaskContext.getPartitionId() + ", row ", row, problem);
        if (validation.malformedRows().isOverLimit()) {
          validation.malformedRows().markCountPartial();
          break;
        }
      }
    }
    return validation;
  }
}

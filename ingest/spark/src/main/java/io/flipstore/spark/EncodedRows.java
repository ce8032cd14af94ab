package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputFormat;
import io.flipstore.input.RecordSink;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowStatistics;
import io.flipstore.protocol.KeyHasher;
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
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.functions;

/** The rows of a DataFrame, and how to encode them as records. */
record EncodedRows(
    SparkSession session,
    JavaRDD<InternalRow> rows,
    RowConverter converter,
    List<ColumnType> valueTypes,
    long jsonFileCount) {
  /** What the first evaluation has learned of the rows. */
  record Summary(RecordTotals totals, InputStatistics statistics) {}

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
    // Positional names avoid quoting, and constants let Spark skip the columns that are not used.
    String[] names =
        IntStream.range(0, mapping.columnNames().size())
            .mapToObj(index -> "column" + index)
            .toArray(String[]::new);
    Column[] columns = new Column[names.length];
    Arrays.fill(columns, functions.lit(0));
    mapping.getSelectedIndexes().forEach(index -> columns[index] = functions.col(names[index]));
    RowConverter converter = new RowConverter(mapping, dataset.schema());
    // Internal rows keep strings as bytes, and dates independent of the JVM's time zone.
    return new EncodedRows(
        dataset.sparkSession(),
        dataset.toDF(names).select(columns).queryExecution().toRdd().toJavaRDD(),
        converter,
        mapping.valueIndexes().stream()
            .map(index -> SparkTypes.getType(dataset.schema().fields()[index].dataType()))
            .toList(),
        Arrays.stream(dataset.inputFiles()).filter(InputFormat.JSONL::matchesFileName).count());
  }

  /** Evaluates all rows, and fails if any is malformed. */
  Summary validateRows(long hashSeed) throws IOException {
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
    KeyHasher hasher = new KeyHasher(hashSeed);
    RecordSink sink =
        (key, keyOffset, keyLength, value, valueOffset, valueLength, line) ->
            validation
                .totals()
                .addRecord(hasher.hashKey(key, keyOffset, keyLength), keyLength + valueLength);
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

package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.InputFormat;
import io.flipstore.input.RecordSink;
import io.flipstore.input.row.ColumnMapping;
import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.MalformedRows;
import io.flipstore.input.row.RowStatistics;
import java.io.IOException;
import java.io.Serializable;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.functions;

/** The rows of a DataFrame, and how to encode them as records. */
record EncodedRows(
    JavaRDD<InternalRow> rows,
    RowConverter converter,
    List<ColumnType> valueTypes,
    long jsonFileCount,
    long plannedBytes)
    implements SparkRecords {
  /** Spark's default for the input of a task. Its planner's estimates can be arbitrarily high. */
  private static final long MAX_ESTIMATED_TASK_BYTES = 128L << 20;

  private record Report(MalformedRows malformedRows, RowStatistics statistics)
      implements Serializable {}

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
        Arrays.stream(dataset.inputFiles()).filter(InputFormat.JSONL::matchesFileName).count(),
        dataset
            .queryExecution()
            .optimizedPlan()
            .stats()
            .sizeInBytes()
            .bigInteger()
            .min(BigInteger.valueOf(Long.MAX_VALUE))
            .longValue());
  }

  @Override
  public long estimateBytes() {
    return Math.min(plannedBytes, rows.getNumPartitions() * MAX_ESTIMATED_TASK_BYTES);
  }

  @Override
  public JavaRDD<TaskReader> openReaders() {
    RowConverter rowConverter = converter;
    return rows.mapPartitions(
        partition -> List.<TaskReader>of(new RowReader(partition, rowConverter)).iterator());
  }

  @Override
  public InputStatistics checkReports(List<Serializable> reports) throws IOException {
    MalformedRows malformedRows = new MalformedRows();
    RowStatistics statistics = new RowStatistics(valueTypes.size());
    for (Serializable report : reports) {
      malformedRows.addRows(((Report) report).malformedRows());
      statistics.addStatistics(((Report) report).statistics());
    }
    malformedRows.checkEmpty();
    statistics.checkRowOriented("DataFrame", jsonFileCount);
    return statistics.createSummary(converter.getEncoder().getMapping().valueNames(), valueTypes);
  }

  private static final class RowReader implements TaskReader {
    private final Iterator<InternalRow> rows;
    private final RowConverter converter;
    private final MalformedRows malformedRows = new MalformedRows();
    private long rowNumber;

    RowReader(Iterator<InternalRow> rows, RowConverter converter) {
      this.rows = rows;
      this.converter = converter;
    }

    @Override
    public boolean readRecords(RecordSink sink) throws IOException {
      if (!rows.hasNext()) {
        return false;
      }
      rowNumber++;
      String problem = converter.emitRow(rows.next(), sink);
      if (problem != null) {
        malformedRows.addRow(
            "DataFrame partition " + TaskContext.getPartitionId() + ", row ", rowNumber, problem);
        if (malformedRows.isOverLimit()) {
          malformedRows.markCountPartial();
          return false;
        }
      }
      return true;
    }

    @Override
    public Serializable getReport() {
      return new Report(malformedRows, converter.getEncoder().getStatistics());
    }
  }
}

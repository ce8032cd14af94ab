package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import java.io.IOException;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** The records of a build, which the executors evaluate twice. */
interface SparkRecords {
  /** What the first evaluation has learned of the records. */
  record Summary(RecordTotals totals, InputStatistics statistics) {}

  SparkSession session();

  /** Evaluates all rows, and fails if any is malformed. */
  Summary validateRows(long hashSeed) throws IOException;

  /** Evaluates all rows again, as the rows of the shuffle. */
  JavaRDD<Row> mapRecords(HashShuffle.RecordMapper mapper);
}

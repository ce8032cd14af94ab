package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.RecordSink;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;

/** The records of a build, which the executors read once. */
interface SparkRecords {
  /** Reads the input of one task. It never leaves its executor. */
  interface TaskReader extends Closeable {
    /** Passes a few more valid records to {@code sink}. Returns false if none was left. */
    boolean readRecords(RecordSink sink) throws IOException;

    /** Returns the malformed rows and the statistics, after the last record. */
    Serializable getReport();

    @Override
    default void close() throws IOException {}
  }

  /** Returns the approximate size of the input, which may be compressed. */
  long estimateBytes();

  /** Returns one reader in each Spark partition. */
  JavaRDD<TaskReader> openReaders();

  /** Combines the {@code reports} of all readers, in input order. Fails if a row was malformed. */
  InputStatistics checkReports(List<Serializable> reports) throws IOException;
}

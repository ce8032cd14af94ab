package io.flipstore.spark;

import io.flipstore.input.InputException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** Transfers values with Java serialization, because a job may use Kryo, which fails on records. */
final class TaskResults {
  private TaskResults() {}

  static <T extends Serializable> List<T> collectResults(JavaRDD<T> results, Class<T> type)
      throws IOException {
    List<T> collected = new ArrayList<>();
    for (byte[] bytes : runJob(() -> results.map(TaskResults::serializeResult).collect())) {
      collected.add(deserializeValue(bytes, type));
    }
    return collected;
  }

  /** Runs an action of Spark, and unwraps a task's {@link InputException}. */
  static <T> T runJob(Supplier<T> action) throws InputException {
    try {
      return action.get();
    } catch (Exception e) { // Spark does not declare its checked exceptions.
      Throwable cause =
          e.getCause() instanceof UncheckedIOException wrapper ? wrapper.getCause() : e.getCause();
      if (cause instanceof InputException invalidInput) {
        throw invalidInput;
      }
      throw e;
    }
  }

  /** Returns one partition for each of {@code values}. */
  static <T extends Serializable> JavaRDD<T> distributeValues(
      SparkSession session, List<T> values, Class<T> type) throws IOException {
    List<byte[]> serialized = new ArrayList<>();
    for (T value : values) {
      serialized.add(serializeResult(value));
    }
    return JavaSparkContext.fromSparkContext(session.sparkContext())
        .parallelize(serialized, Math.max(1, values.size()))
        .map(bytes -> deserializeValue(bytes, type));
  }

  static <T> T deserializeValue(byte[] bytes, Class<T> type) throws IOException {
    try (ObjectInputStream input = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      return type.cast(input.readObject());
    } catch (ClassNotFoundException e) {
      throw new IOException("The driver and an executor have different Flipstore jars", e);
    }
  }

  static byte[] serializeResult(Serializable result) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(result);
    }
    return bytes.toByteArray();
  }
}

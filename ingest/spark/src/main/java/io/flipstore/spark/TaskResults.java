package io.flipstore.spark;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;

/** Collects results with Java serialization, because a job may use Kryo, which fails on records. */
final class TaskResults {
  private TaskResults() {}

  static <T extends Serializable> List<T> collectResults(JavaRDD<T> results, Class<T> type)
      throws IOException {
    List<T> collected = new ArrayList<>();
    for (byte[] bytes : results.map(TaskResults::serializeResult).collect()) {
      try (ObjectInputStream input = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
        collected.add(type.cast(input.readObject()));
      } catch (ClassNotFoundException e) {
        throw new IOException("The driver and an executor have different Flipstore jars", e);
      }
    }
    return collected;
  }

  private static byte[] serializeResult(Serializable result) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(result);
    }
    return bytes.toByteArray();
  }
}

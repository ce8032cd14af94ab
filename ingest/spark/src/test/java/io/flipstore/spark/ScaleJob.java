package io.flipstore.spark;

import io.flipstore.format.ContentDigest;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;

/**
 * The job of testing/benchmarks/spark-cluster. It builds cookies and identifiers, and compares the
 * manifest with a digest of the rows that bypasses the builder. Arguments: CONFIG_FILE ROW_COUNT.
 */
public final class ScaleJob {
  private static final String TABLE = "cookies";

  /** The rows of a file of 128 MB. */
  private static final long TASK_ROW_COUNT = 3_000_000;

  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  private ScaleJob() {}

  public static void main(String[] arguments) throws IOException {
    long rowCount = Long.parseLong(arguments[1]);
    try (SparkSession session = SparkSession.builder().getOrCreate();
        BlobStore store = StoreConnector.load(Path.of(arguments[0])).openStore()) {
      Dataset<Long> ids = session.range(0, rowCount, 1, (int) (1 + rowCount / TASK_ROW_COUNT));
      UDF1<Long, byte[]> keys = ScaleJob::createKey;
      UDF1<Long, byte[]> values = ScaleJob::createValue;
      Dataset<Row> rows =
          ids.select(
              functions.udf(keys, DataTypes.BinaryType).apply(ids.col("id")).as("key"),
              functions.udf(values, DataTypes.BinaryType).apply(ids.col("id")).as("value"));
      StageTimer timer = new StageTimer();
      session.sparkContext().addSparkListener(timer);
      long startMillis = System.currentTimeMillis();
      String buildId = new SparkTableBuilder(arguments[0]).expectRows(rowCount).build(TABLE, rows);
      long endMillis = System.currentTimeMillis();

      long expectedDigest =
          ids
              .mapPartitions(
                  (MapPartitionsFunction<Long, Long>) ScaleJob::digestRows, Encoders.LONG())
              .collectAsList()
              .stream()
              .mapToLong(Long::longValue)
              .sum();
      Manifest manifest =
          new BuildRepository(store).readManifest(TABLE, BuildId.parse(buildId)).orElseThrow();
      if (manifest.getRecordCount() != rowCount
          || manifest.getContentDigest().orElseThrow() != expectedDigest) {
        throw new IllegalStateException("Build " + buildId + " differs from the generated rows");
      }
      System.out.printf(
          "Build %s has the expected %,d rows: %,d bytes in %d partitions, in %.1f s on %d cores%nChanges: %s%n%n%s",
          buildId,
          rowCount,
          manifest.getSizeBytes(),
          manifest.getPartitionCount(),
          (endMillis - startMillis) / 1e3,
          session.sparkContext().defaultParallelism(),
          manifest.content().changes(),
          timer.formatTable(startMillis, endMillis));
    }
  }

  /** The first number of a {@link SplittableRandom} is a bijection of its seed, so keys differ. */
  private static byte[] createKey(long id) {
    SplittableRandom random = new SplittableRandom(id);
    return BASE64.encode(
        ByteBuffer.allocate(16).putLong(random.nextLong()).putLong(random.nextLong()).array());
  }

  private static byte[] createValue(long id) {
    SplittableRandom random = new SplittableRandom(~id);
    return BASE64.encode(
        ByteBuffer.allocate(12).putLong(random.nextLong()).putInt(random.nextInt()).array());
  }

  private static Iterator<Long> digestRows(Iterator<Long> ids) {
    ContentDigest digest = new ContentDigest();
    ids.forEachRemaining(id -> {
      byte[] key = createKey(id);
      byte[] value = createValue(id);
      digest.addRecord(key, 0, key.length, value, 0, value.length);
    });
    return List.of(digest.getSum()).iterator();
  }
}

package io.flipstore.format.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionReader;
import io.flipstore.format.PartitionSpec;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A temporary partition file that holds 32 MiB of generated keys and values. */
record SamplePartition(
    GeneratedTable table,
    List<Map.Entry<byte[], byte[]>> records,
    Path path,
    PartitionInfo info,
    PartitionIndex index)
    implements AutoCloseable {
  static final KeyHasher HASHER = new KeyHasher(1);
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 1, 0, 1);
  private static final int RAW_BYTES = 32 << 20;

  /** Takes the name of a {@link RecordShape}, or JSON for UUID keys with three value columns. */
  static SamplePartition create(String shape) throws IOException {
    boolean isJson = shape.equals("JSON");
    GeneratedTable table =
        new GeneratedTable(
            1, "benchmark", isJson ? RecordShape.UUID : RecordShape.valueOf(shape), 1);
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0, rawBytes = 0; rawBytes < RAW_BYTES; index++) {
      byte[] key = table.getKey(index);
      byte[] value = table.getValue(index, 1);
      if (isJson) {
        value =
            "{\"person_id\":\"%s\",\"segment\":%d,\"score\":%d}"
                .formatted(new String(value, UTF_8), index % 5000, index % 97)
                .getBytes(UTF_8);
      }
      records.add(Map.entry(key, value));
      rawBytes += key.length + value.length;
    }
    Path path = Files.createTempFile("benchmark", ".partition");
    PartitionInfo info = PartitionFiles.write(path, SPEC, records);
    try (PartitionReader reader = PartitionReader.open(path, SPEC.buildId(), 0)) {
      return new SamplePartition(table, records, path, info, reader.getIndex());
    }
  }

  @Override
  public void close() throws IOException {
    Files.delete(path);
  }
}

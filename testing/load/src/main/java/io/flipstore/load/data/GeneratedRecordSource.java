package io.flipstore.load.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One generation of a table as the input of a build, with no file in between. */
public final class GeneratedRecordSource implements RecordSource {
  private static final int SPLIT_RECORD_COUNT = 1 << 16;

  private final GeneratedTable table;
  private final int generation;

  public GeneratedRecordSource(GeneratedTable table, int generation) {
    this.table = table;
    this.generation = GeneratedTable.checkGeneration(generation);
  }

  @Override
  public String getKeyColumn() {
    return "key";
  }

  @Override
  public List<String> getValueColumns() {
    return List.of("value");
  }

  @Override
  public SplitReader openReader() {
    AtomicLong nextRecordIndex = new AtomicLong();
    return new SplitReader() {
      @Override
      public boolean readNextSplit(RecordSink sink) throws IOException {
        long start = nextRecordIndex.getAndAdd(SPLIT_RECORD_COUNT);
        generateRecords(start, Math.min(start + SPLIT_RECORD_COUNT, table.getRecordCount()), sink);
        return start < table.getRecordCount();
      }

      @Override
      public double getProgress() {
        return Math.min(1, (double) nextRecordIndex.get() / table.getRecordCount());
      }
    };
  }

  /** Writes a header row and all records. The table's shape must be a text shape. */
  public void writeCsv(OutputStream output) throws IOException {
    output.write("key,value\n".getBytes(US_ASCII));
    generateRecords(
        0,
        table.getRecordCount(),
        (key, _, _, value, _, _, _) -> {
          output.write(key);
          output.write(',');
          output.write(value);
          output.write('\n');
        });
  }

  private void generateRecords(long start, long end, RecordSink sink) throws IOException {
    for (long recordIndex = start; recordIndex < end; recordIndex++) {
      long keyIndex = table.getKeyIndex(recordIndex, generation);
      byte[] key = table.getKey(keyIndex);
      byte[] value = table.getValue(keyIndex, generation);
      sink.acceptRecord(key, 0, key.length, value, 0, value.length, 0);
    }
  }
}

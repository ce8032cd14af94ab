package io.flipstore.builder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Presents a list as the lines of the file {@code rows.csv}. */
class ListSource implements RecordSource {
  private static final int SPLIT_RECORDS = 1000;

  private final List<Map.Entry<byte[], byte[]>> records;

  ListSource(List<Map.Entry<byte[], byte[]>> records) {
    this.records = records;
  }

  static Map.Entry<byte[], byte[]> createRecord(String key, String value) {
    return Map.entry(key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  static List<Map.Entry<byte[], byte[]>> generateRecords(int count) {
    List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      records.add(createRecord("key-" + index, Integer.toHexString(index * 31).repeat(index % 9)));
    }
    return records;
  }

  /** Override to fail the input at its end. */
  void checkInput() throws IOException {}

  @Override
  public String getKeyColumn() {
    return "id";
  }

  @Override
  public List<String> getValueColumns() {
    return List.of("segment");
  }

  @Override
  public SplitReader openReader() {
    AtomicInteger nextIndex = new AtomicInteger();
    return new SplitReader() {
      @Override
      public boolean readNextSplit(RecordSink sink) throws IOException {
        int start = nextIndex.getAndAdd(SPLIT_RECORDS);
        sink.startSplit("rows.csv");
        for (int index = start; index < Math.min(start + SPLIT_RECORDS, records.size()); index++) {
          byte[] key = records.get(index).getKey();
          byte[] value = records.get(index).getValue();
          sink.acceptRecord(key, 0, key.length, value, 0, value.length, index + 1L);
        }
        return start < records.size();
      }

      @Override
      public double getProgress() {
        return Math.min(1, nextIndex.get() / (records.size() + 1.0));
      }

      @Override
      public void checkComplete() throws IOException {
        checkInput();
      }
    };
  }
}

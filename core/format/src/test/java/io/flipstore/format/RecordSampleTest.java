package io.flipstore.format;

import static io.flipstore.format.TestRecords.generateHex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordSampleTest {
  private final List<HashedRecord> records =
      TestRecords.generateRecords(
          5000, random -> generateHex(random, 8), random -> generateHex(random, 8));
  private final RecordSample sample = new RecordSample(100);

  @BeforeEach
  void offerRecords() {
    records.forEach(record -> sample.offer(record.getKey(), record.getValue()));
  }

  @Test
  void readsBackABoundedNumberOfRecords() throws IOException {
    InMemoryPartition partition = InMemoryPartition.of(records);
    PartitionReader reader = partition.openReader();
    partition.readCount = 0;

    sample.verify(reader);

    assertThat(partition.readCount).isBetween(50, 100);
  }

  @Test
  void detectsRecordsLostFromTheEndOfTheInput() {
    assertThatThrownBy(
            () -> sample.verify(InMemoryPartition.of(records.subList(0, 4900)).openReader()))
        .hasMessageContaining("reads back absent");
  }

  @Test
  void detectsChangedValues() {
    records.replaceAll(record -> InMemoryPartition.createRecord(record.getKey(), record.getKey()));

    assertThatThrownBy(() -> sample.verify(InMemoryPartition.of(records).openReader()))
        .hasMessageContaining("reads back with another value");
  }
}

package io.flipstore.partitioner;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unsorted {@link SpillRecord}s of one hash range. Thread-safe. */
final class SpillBucket implements Closeable {
  private static final int SCAN_BUFFER_BYTES = 64 * 1024;

  private final TemporaryDirectory directory;
  private final List<ByteBuffer> memoryChunks = new ArrayList<>();
  private @Nullable SpillFile file;
  private long sizeBytes;
  private long recordCount;

  SpillBucket(TemporaryDirectory directory) {
    this.directory = directory;
  }

  /**
   * Appends whole records.
   *
   * @param mayRetain whether the bucket may keep {@code chunk}, so that it needs no file
   */
  synchronized void appendChunk(ByteBuffer chunk, int chunkRecordCount, boolean mayRetain)
      throws IOException {
    sizeBytes += chunk.remaining();
    recordCount += chunkRecordCount;
    if (file == null && mayRetain) {
      memoryChunks.add(chunk.slice());
      return;
    }
    if (file == null) {
      file = directory.createSpillFile();
    }
    file.appendBytes(chunk);
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized long getRecordCount() {
    return recordCount;
  }

  /** Copies all records to the start of {@code destination}. */
  void readAllRecords(byte[] destination) throws IOException {
    try (DataInputStream input = new DataInputStream(openStream())) {
      input.readFully(destination, 0, Math.toIntExact(getSizeBytes()));
    }
  }

  /** Passes every record to {@code consumer}, holding one in memory at a time. */
  void scanRecords(SpillRecord.Consumer consumer) throws IOException {
    byte[] record = new byte[SCAN_BUFFER_BYTES];
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(openStream(), SCAN_BUFFER_BYTES))) {
      for (long remaining = getRecordCount(); remaining > 0; remaining--) {
        input.readFully(record, 0, SpillRecord.HEADER_BYTES);
        int length = SpillRecord.getLength(record, 0);
        if (length > record.length) {
          record = Arrays.copyOf(record, length);
        }
        input.readFully(record, SpillRecord.HEADER_BYTES, length - SpillRecord.HEADER_BYTES);
        consumer.acceptRecord(record, 0);
      }
    }
  }

  /** Frees the bucket's memory and disk space. */
  @Override
  public synchronized void close() throws IOException {
    memoryChunks.clear();
    if (file != null) {
      file.close();
    }
  }

  private synchronized InputStream openStream() {
    List<InputStream> streams = new ArrayList<>();
    if (file != null) {
      streams.add(file.openStream());
    }
    for (ByteBuffer chunk : memoryChunks) {
      streams.add(new ByteArrayInputStream(chunk.array(), chunk.arrayOffset(), chunk.limit()));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}

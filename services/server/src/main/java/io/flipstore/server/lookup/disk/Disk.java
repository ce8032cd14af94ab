package io.flipstore.server.lookup.disk;

import io.flipstore.server.config.ServerSettings;
import java.util.Objects;

/** One disk as the read path sees it: a read queue and a latency distribution. Thread-safe. */
public final class Disk {
  public static final int MAX_COUNT = ServerSettings.MAX_DISK_COUNT;

  private final LatencyHistogram readLatencies = new LatencyHistogram();
  private final int index;

  public Disk(int index) {
    this.index = Objects.checkIndex(index, MAX_COUNT);
  }

  public int getIndex() {
    return index;
  }

  /** Returns the times from a lookup's arrival to the end of its block read on this disk. */
  public LatencyHistogram getReadLatencies() {
    return readLatencies;
  }
}

package io.flipstore.server.lookup.memory;

import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData.Kind;
import java.util.List;

/**
 * The disk reads per second that one table would need with only the record cache. Hot keys end in
 * that cache, so the rest spread evenly over the table's bytes. The figures hold for all served
 * versions, since a flip moves the lookups from one to the next.
 *
 * @param readsPerByte per byte of a version's blocks
 * @param absentReadsPerByte the part of {@code readsPerByte} that finds no key
 */
record TableDemand(double readCount, double readsPerByte, double absentReadsPerByte) {
  static final TableDemand NONE = new TableDemand(0, 0, 0);

  /** A pause of the callers must not empty the memory. */
  private static final double DECAY_SECONDS = 60;

  /** Returns the demand {@code seconds} after this one. It rises at once, and falls slowly. */
  TableDemand measureNext(List<CatalogEntry> versions, double seconds) {
    double reads = 0;
    double perByte = 0;
    double absentPerByte = 0;
    for (CatalogEntry version : versions) {
      double misses = version.traffic.cacheMisses.measureEventsPerSecond();
      double absentMisses = version.traffic.absentMisses.measureEventsPerSecond();
      long blockBytes = 0;
      for (OpenPartition file : version.served.partitions().values()) {
        blockBytes += file.getIndex().getBlockBytes();
      }
      if (blockBytes > 0) {
        reads += misses;
        perByte += misses / blockBytes;
        absentPerByte += absentMisses / blockBytes;
      }
    }
    double kept = Math.exp(-seconds / DECAY_SECONDS);
    return new TableDemand(
        Math.max(reads, readCount * kept),
        Math.max(perByte, readsPerByte * kept),
        Math.max(absentPerByte, absentReadsPerByte * kept));
  }

  /** Returns the reads per second that {@code kind} saves for each byte of blocks. */
  double getSavedReadsPerByte(Kind kind) {
    return kind == Kind.BLOCKS ? readsPerByte : absentReadsPerByte;
  }
}

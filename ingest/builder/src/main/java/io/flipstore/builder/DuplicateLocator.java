package io.flipstore.builder;

import io.flipstore.format.DuplicateReport;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.partitioner.Interrupts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Reads the input again to find two rows with different values for each example conflict. A
 * successful build therefore carries no locations through the sort.
 */
final class DuplicateLocator {
  private final List<Conflict> conflicts;

  private DuplicateLocator(List<byte[]> keys) {
    conflicts = keys.stream().map(Conflict::new).toList();
  }

  /** Returns the report's error message, with files and lines. */
  static String describeConflicts(
      BuildContext context, RecordSource source, DuplicateReport report) {
    DuplicateLocator locator = new DuplicateLocator(report.getExampleKeys());
    try (SplitReader reader = source.openReader(context.settings().temporaryDirectory())) {
      context.runPhase(
          BuildProgress.Phase.LOCATING_DUPLICATES,
          () -> locator.scanSplits(reader),
          reader::getProgress);
      return report.describeConflicts(locator::getLocations);
    } catch (IOException e) {
      return report.describeConflicts() + "\nCannot locate the rows: " + e.getMessage();
    }
  }

  private boolean scanSplits(SplitReader reader) throws IOException {
    RecordSink sink = new MatchingSink();
    while (!isComplete() && reader.readNextSplit(sink)) {
      Interrupts.checkInterrupt();
    }
    return isComplete();
  }

  private boolean isComplete() {
    return conflicts.stream().allMatch(Conflict::isLocated);
  }

  private List<String> getLocations(byte[] key) {
    return conflicts.stream()
        .filter(conflict -> Arrays.equals(conflict.key, key))
        .flatMap(conflict -> conflict.locations.stream())
        .filter(location -> !location.fileName().isEmpty())
        .sorted(Comparator.comparing(Location::fileName).thenComparingLong(Location::line))
        .map(Location::toString)
        .toList();
  }

  private record Location(String fileName, long line) {
    @Override
    public String toString() {
      return line > 0 ? fileName + " line " + line : fileName;
    }
  }

  private static final class Conflict {
    private final byte[] key;
    private final List<Location> locations = new ArrayList<>();
    private byte[] firstValue = new byte[0];

    Conflict(byte[] key) {
      this.key = key;
    }

    synchronized void addRow(byte[] value, Location location) {
      if (locations.isEmpty()) {
        firstValue = value;
        locations.add(location);
      } else if (!isLocated() && !Arrays.equals(value, firstValue)) {
        locations.add(location);
      }
    }

    synchronized boolean isLocated() {
      return locations.size() == 2;
    }
  }

  private final class MatchingSink implements RecordSink {
    private String fileName = "";

    @Override
    public void startSplit(String fileName) {
      this.fileName = fileName;
    }

    @Override
    public void acceptRecord(
        byte[] key,
        int keyOffset,
        int keyLength,
        byte[] value,
        int valueOffset,
        int valueLength,
        long line) {
      for (Conflict conflict : conflicts) {
        if (Arrays.equals(
            conflict.key, 0, conflict.key.length, key, keyOffset, keyOffset + keyLength)) {
          conflict.addRow(
              Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength),
              new Location(fileName, line));
        }
      }
    }
  }
}

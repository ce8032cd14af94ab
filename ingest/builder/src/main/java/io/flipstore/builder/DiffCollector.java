package io.flipstore.builder;

import io.flipstore.builder.BuildDiff.Change;
import io.flipstore.builder.BuildDiff.ColumnChange;
import io.flipstore.builder.BuildDiff.Example;
import io.flipstore.builder.BuildDiff.Excerpt;
import io.flipstore.format.HashedRecord;
import io.flipstore.format.Manifest;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.input.row.JsonMembers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of compared keys, and keeps a few examples. Thread-safe. */
final class DiffCollector {
  private static final int MAX_EXAMPLES_PER_CHANGE = 3;

  private record Column(String name, LongAdder changedCount) {}

  /** Keeps the examples with the lowest hashes, so that they do not depend on thread timing. */
  private final class ChangeCounter {
    private final Change change;
    private final LongAdder keyCount = new LongAdder();
    private final NavigableMap<Long, Example> examplesByHash =
        new ConcurrentSkipListMap<>(Long::compareUnsigned);
    private volatile long maxExampleHash = -1;

    ChangeCounter(Change change) {
      this.change = change;
    }

    void addKey(
        HashedRecord record,
        byte @Nullable [] oldValue,
        byte @Nullable [] newValue,
        List<Column> changedColumns) {
      keyCount.increment();
      if (Long.compareUnsigned(record.getHash(), maxExampleHash) <= 0
          && !suppressed.containsKey(record.getKey())) {
        addExample(
            record.getHash(),
            new Example(
                change,
                Excerpt.ofBytes(record.getKey()),
                oldValue == null ? null : Excerpt.ofBytes(oldValue),
                newValue == null ? null : Excerpt.ofBytes(newValue),
                changedColumns.stream().map(Column::name).toList()));
      }
    }

    private synchronized void addExample(long hash, Example example) {
      examplesByHash.put(hash, example);
      if (examplesByHash.size() > MAX_EXAMPLES_PER_CHANGE) {
        examplesByHash.pollLastEntry();
        maxExampleHash = examplesByHash.lastKey();
      }
    }
  }

  private final Manifest oldBuild;
  private final Manifest newBuild;
  private final SuppressionList suppressed;
  private final List<Column> columns;
  private final ChangeCounter added = new ChangeCounter(Change.ADDED);
  private final ChangeCounter removed = new ChangeCounter(Change.REMOVED);
  private final ChangeCounter changed = new ChangeCounter(Change.CHANGED);
  private final LongAdder unchangedCount = new LongAdder();

  /** The keys of {@code suppressed} are counted, but are no examples. */
  DiffCollector(Manifest oldBuild, Manifest newBuild, SuppressionList suppressed) {
    this.suppressed = suppressed;
    this.oldBuild = oldBuild;
    this.newBuild = newBuild;
    columns =
        selectColumnNames(oldBuild.valueColumns(), newBuild.valueColumns()).stream()
            .map(name -> new Column(name, new LongAdder()))
            .toList();
  }

  /** Only a value of several columns is a JSON object. Any other is compared as one column. */
  private static List<String> selectColumnNames(List<String> oldNames, List<String> newNames) {
    if (oldNames.size() > 1 && newNames.size() > 1) {
      return Stream.concat(newNames.stream(), oldNames.stream()).distinct().toList();
    }
    return newNames.size() == 1 ? newNames : List.of("value");
  }

  /** Counts a record of the new build; {@code oldValue} is null if the old build lacks its key. */
  void addNewRecord(HashedRecord record, byte @Nullable [] oldValue) throws IOException {
    if (oldValue == null) {
      added.addKey(record, null, record.getValue(), List.of());
    } else if (Arrays.equals(oldValue, record.getValue())) {
      unchangedCount.increment();
    } else {
      List<Column> changedColumns = findChangedColumns(oldValue, record.getValue());
      changedColumns.forEach(column -> column.changedCount().increment());
      changed.addKey(record, oldValue, record.getValue(), changedColumns);
    }
  }

  void addRemovedRecord(HashedRecord record) {
    removed.addKey(record, record.getValue(), null, List.of());
  }

  /**
   * Extrapolates the counts to all records, from {@code oldRecordCount} records of the old build.
   */
  BuildDiff createDiff(long oldRecordCount) {
    long commonCount = changed.keyCount.sum() + unchangedCount.sum();
    long newRecordCount = commonCount + added.keyCount.sum();
    double newScale = newBuild.getRecordCount() / (double) Math.max(1, newRecordCount);
    double oldScale = oldBuild.getRecordCount() / (double) Math.max(1, oldRecordCount);
    return new BuildDiff(
        newBuild.table(),
        newBuild.buildId(),
        oldBuild.buildId(),
        newRecordCount < newBuild.getRecordCount() || oldRecordCount < oldBuild.getRecordCount(),
        newRecordCount + removed.keyCount.sum(),
        Math.round(added.keyCount.sum() * newScale),
        Math.round(removed.keyCount.sum() * oldScale),
        Math.round(changed.keyCount.sum() * newScale),
        Math.round(unchangedCount.sum() * newScale),
        columns.stream()
            .map(column ->
                new ColumnChange(
                    column.name(),
                    Math.round(column.changedCount().sum() * newScale),
                    column.changedCount().sum() / (double) Math.max(1, commonCount)))
            .toList(),
        Stream.of(added, removed, changed)
            .flatMap(counter -> counter.examplesByHash.values().stream())
            .toList());
  }

  /** Extrapolates the counts of hash ranges that were read from both builds. */
  BuildDiff createDiff() {
    return createDiff(removed.keyCount.sum() + changed.keyCount.sum() + unchangedCount.sum());
  }

  private List<Column> findChangedColumns(byte[] oldValue, byte[] newValue) throws IOException {
    if (columns.size() == 1) {
      return columns;
    }
    Map<String, ByteBuffer> oldMembers = JsonMembers.splitObject(oldValue);
    Map<String, ByteBuffer> newMembers = JsonMembers.splitObject(newValue);
    return columns.stream()
        .filter(
            column -> !Objects.equals(oldMembers.get(column.name()), newMembers.get(column.name())))
        .toList();
  }
}

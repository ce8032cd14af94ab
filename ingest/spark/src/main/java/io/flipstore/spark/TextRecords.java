package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.SplitReader;
import io.flipstore.input.reader.StreamedInput;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.TaskCompletionListener;

/**
 * The records of CSV or JSON Lines files, which executors decode as {@code flipstore build} does.
 */
record TextRecords(SparkSession session, StreamedInput input, JavaRDD<StreamedInput.Group> groups)
    implements SparkRecords {

  private record Validation(RecordTotals totals, StreamedInput.GroupResult result)
      implements Serializable {}

  static TextRecords distributeFiles(SparkSession session, StreamedInput input) throws IOException {
    return new TextRecords(
        session,
        input,
        TaskResults.distributeValues(session, input.createGroups(), StreamedInput.Group.class));
  }

  @Override
  public Summary validateRows(long hashSeed) throws IOException {
    List<Validation> validations =
        TaskResults.collectResults(
            groups.map(group -> {
              RecordTotals totals = new RecordTotals();
              return new Validation(totals, group.readRecords(totals.createSink(hashSeed)));
            }),
            Validation.class);
    RecordTotals totals = new RecordTotals();
    validations.forEach(validation -> totals.addTotals(validation.totals()));
    return new Summary(
        totals, input.checkResults(validations.stream().map(Validation::result).toList()));
  }

  @Override
  public JavaRDD<Row> mapRecords(HashShuffle.RecordMapper mapper) {
    return groups.flatMap(group -> new RowIterator(group.openReader(), mapper));
  }

  /** Holds the rows of one split at a time. */
  private static final class RowIterator implements Iterator<Row>, TaskCompletionListener {
    private final SplitReader reader;
    private final HashShuffle.RecordMapper mapper;

    RowIterator(SplitReader reader, HashShuffle.RecordMapper mapper) {
      this.reader = reader;
      this.mapper = mapper;
      TaskContext.get().addTaskCompletionListener(this);
    }

    @Override
    public boolean hasNext() {
      try {
        while (!mapper.hasRows() && reader.readNextSplit(mapper)) {}
        return mapper.hasRows();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public Row next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return requireNonNull(mapper.pollRow());
    }

    @Override
    public void onTaskCompletion(TaskContext context) {
      try {
        reader.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

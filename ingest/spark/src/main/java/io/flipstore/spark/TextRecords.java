package io.flipstore.spark;

import io.flipstore.format.InputStatistics;
import io.flipstore.input.RecordSink;
import io.flipstore.input.reader.StreamedInput;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;

/**
 * The records of CSV or JSON Lines files, which executors decode as {@code flipstore build} does.
 */
record TextRecords(StreamedInput input, JavaRDD<StreamedInput.Group> groups)
    implements SparkRecords {

  private record GroupReader(StreamedInput.GroupReader reader) implements TaskReader {
    @Override
    public boolean readRecords(RecordSink sink) throws IOException {
      return reader.readNextSplit(sink);
    }

    @Override
    public Serializable getReport() {
      return reader.getResult();
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }

  static TextRecords distributeFiles(SparkSession session, StreamedInput input) throws IOException {
    return new TextRecords(
        input,
        TaskResults.distributeValues(session, input.createGroups(), StreamedInput.Group.class));
  }

  @Override
  public long estimateBytes() {
    return input.getSizeBytes();
  }

  @Override
  public JavaRDD<TaskReader> openReaders() {
    return groups.map(group -> new GroupReader(group.openReader()));
  }

  @Override
  public InputStatistics checkReports(List<Serializable> reports) throws IOException {
    return input.checkResults(reports.stream().map(StreamedInput.GroupResult.class::cast).toList());
  }
}

package io.flipstore.input;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The records of one build. A source can be read any number of times. */
public interface RecordSource extends AutoCloseable {
  String getKeyColumn();

  List<String> getValueColumns();

  /** Returns the files that have the records, or none if the records come from elsewhere. */
  default List<ListedFile> describeFiles() throws IOException {
    return List.of();
  }

  /** Starts one pass over all records. */
  SplitReader openReader() throws IOException;

  /** Starts a pass that creates any temporary files in {@code temporaryDirectory}. */
  default SplitReader openReader(Path temporaryDirectory) throws IOException {
    return openReader();
  }

  @Override
  default void close() {}
}

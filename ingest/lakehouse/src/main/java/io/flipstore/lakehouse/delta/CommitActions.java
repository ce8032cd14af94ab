package io.flipstore.lakehouse.delta;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.flipstore.input.file.InputFile;
import io.flipstore.lakehouse.storage.SeekableFileStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.stream.Stream;

/**
 * Compares the actions of one commit with the {@code operationMetrics} of its {@code commitInfo}.
 * The protocol does not define those, so only the names that Spark and delta-rs write are read, and
 * only as lower bounds.
 */
final class CommitActions {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private JsonNode metrics = MissingNode.getInstance();
  private long addCount;
  private long removeCount;
  private long changeFileCount;
  private long metadataCount;
  private long addedRowCount;

  private CommitActions() {}

  static CommitActions readActions(InputFile commit) throws IOException {
    CommitActions actions = new CommitActions();
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(new SeekableFileStream(commit), UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        actions.countAction(MAPPER.readTree(line));
      }
    }
    return actions;
  }

  boolean lacksAddActions() {
    // Spark's numFiles includes files without rows, for which it writes no action.
    boolean lacksRows = addedRowCount < getMetric("numOutputRows");
    long expectedCount =
        Math.max(
            lacksRows ? getMetric("numFiles") : 0,
            getDeletionVectorCount()
                + getMetric(
                    "numAddedFiles",
                    "numTargetFilesAdded",
                    "numRestoredFiles",
                    "numConvertedFiles",
                    "num_added_files",
                    "num_target_files_added",
                    "numFilesAdded",
                    "numRestoredFile"));
    // A writer without a separate metric for change data files may count them as added files.
    long changeCount = metrics.has("numAddedChangeFiles") ? 0 : changeFileCount;
    // A MERGE of delta-rs that changes the schema counts its metaData action as an added file.
    long schemaCount = metrics.has("num_target_files_added") ? metadataCount : 0;
    return addCount + changeCount + schemaCount < expectedCount;
  }

  boolean lacksRemoveActions() {
    return removeCount
        < Math.max(
            getDeletionVectorCount(),
            getMetric(
                "numRemovedFiles",
                "numTargetFilesRemoved",
                "num_removed_files",
                "num_target_files_removed",
                "numFilesRemoved",
                "numRemovedFile"));
  }

  private void countAction(JsonNode action) throws IOException {
    if (action.hasNonNull("commitInfo")) {
      metrics = action.get("commitInfo").path("operationMetrics");
    } else if (action.hasNonNull("add")) {
      addCount++;
      addedRowCount +=
          MAPPER.readTree(action.get("add").path("stats").asText()).path("numRecords").asLong();
    } else if (action.hasNonNull("remove")) {
      removeCount++;
    } else if (action.hasNonNull("cdc")) {
      changeFileCount++;
    } else if (action.hasNonNull("metaData")) {
      metadataCount++;
    }
  }

  /** Each new deletion vector needs an add action and a remove action for its data file. */
  private long getDeletionVectorCount() {
    return getMetric("numDeletionVectorsAdded", "numTargetDeletionVectorsAdded");
  }

  /** Returns the highest value among {@code names}, or 0 if the commit has none of them. */
  private long getMetric(String... names) {
    return Stream.of(names).mapToLong(name -> metrics.path(name).asLong()).max().orElseThrow();
  }
}

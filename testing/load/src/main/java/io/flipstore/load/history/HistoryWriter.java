package io.flipstore.load.history;

import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/** Appends events to a new JSON Lines file of a history directory. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private final Path file;
  private final Writer writer;

  /** Creates a file whose name starts with {@code prefix} and is unique across machines. */
  public HistoryWriter(Path directory, String prefix) throws IOException {
    file =
        Files.createDirectories(directory)
            .resolve(prefix + "-" + UUID.randomUUID() + History.FILE_SUFFIX);
    writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    writeEvents(List.of(new HistoryEvent.Header(History.FORMAT_VERSION)));
  }

  /** Writes {@code events} as one new file. */
  public static void writeFile(Path directory, String prefix, List<? extends HistoryEvent> events)
      throws IOException {
    try (HistoryWriter history = new HistoryWriter(directory, prefix)) {
      history.writeEvents(events);
    }
  }

  public Path getFile() {
    return file;
  }

  /** Writes and flushes {@code events}, so that they survive a kill of the process. */
  public synchronized void writeEvents(List<? extends HistoryEvent> events) {
    try {
      for (HistoryEvent event : events) {
        writer.write(Json.toText(event) + "\n");
      }
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}

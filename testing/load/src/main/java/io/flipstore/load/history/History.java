package io.flipstore.load.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.flipstore.runtime.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The events of one benchmark run, merged from any number of processes and machines. */
public record History(List<HistoryEvent> events) {
  static final int FORMAT_VERSION = 1;
  static final String FILE_SUFFIX = ".history.jsonl";
  private static final ObjectReader EVENT_READER =
      Json.MAPPER
          .readerFor(HistoryEvent.class)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  private static final String GZIP_SUFFIX = FILE_SUFFIX + ".gz";

  /** Reads every history file, plain or gzip-compressed, at or below {@code paths}. */
  public static History readFiles(List<Path> paths) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new IOException("History path " + path + " does not exist");
      }
      try (Stream<Path> entries = Files.walk(path.toRealPath())) {
        entries
            .filter(file -> file.toString().endsWith(FILE_SUFFIX) || isCompressed(file))
            .forEach(files::add);
      }
    }
    List<HistoryEvent> events = new ArrayList<>();
    for (Path file : files) {
      readFile(file, events);
    }
    return new History(events);
  }

  public <T extends HistoryEvent> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static boolean isCompressed(Path file) {
    return file.toString().endsWith(GZIP_SUFFIX);
  }

  private static void readFile(Path file, List<HistoryEvent> events) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(
                    isCompressed(file) ? new GZIPInputStream(input) : input, UTF_8))) {
      int lineNumber = 0;
      try {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          lineNumber++;
          HistoryEvent event = EVENT_READER.readValue(line);
          if (event instanceof HistoryEvent.Header(int version) && version != FORMAT_VERSION) {
            throw new IOException(
                "%s has format version %d, expected %d".formatted(file, version, FORMAT_VERSION));
          }
          events.add(event);
        }
      } catch (JsonProcessingException e) {
        // The last line is incomplete if the writer is still running or was killed.
        if (lineNumber == 1 || reader.readLine() != null) {
          throw new IOException(
              "Malformed event at %s:%d: %s".formatted(file, lineNumber, e.getOriginalMessage()),
              e);
        }
      }
    }
  }
}

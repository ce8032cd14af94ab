package io.flipstore.promisecheck.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;

/** The record of one scenario, on one monotonic clock. Thread-safe. */
public final class History {
  private static final long ORIGIN_NANOS = System.nanoTime();

  private final List<Event> events = new ArrayList<>();
  private final Map<Answer, Answer> distinctAnswers = new ConcurrentHashMap<>();

  public static long getTimeNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  /** Prints a step of the scenario with its time. */
  public static void logStep(String description) {
    System.out.printf("%8.3f %s%n", getTimeNanos() / 1e9, description);
  }

  public synchronized void addEvent(Event event) {
    events.add(event);
  }

  /** Returns the events of one type, in the order in which they were added. */
  public synchronized <T extends Event> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns equal answers that share memory with those of earlier reads. */
  public List<Answer> internAnswers(List<Answer> answers) {
    return answers.stream()
        .map(answer -> distinctAnswers.computeIfAbsent(answer, Function.identity()))
        .toList();
  }

  /** Writes the events as gzip JSON Lines. */
  public synchronized void writeEvents(Path file) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      for (Event event : events) {
        output.write(mapper.writeValueAsBytes(Map.of(event.getClass().getSimpleName(), event)));
        output.write('\n');
      }
    }
  }
}

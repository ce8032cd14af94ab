package io.flipstore.promisecheck.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the {@link History}. Times are nanoseconds since the history began. */
public sealed interface Event {
  /**
   * One request of a caller and its result. The answers may be from several tables.
   *
   * @param session the scope of P2: a client instance, a gateway or a holder of version tokens
   * @param isAtomic whether all answers must have one version; otherwise they are in version order
   * @param table the table, or the dataset if the request has keys of several tables
   * @param minVersion the version token, or 0
   * @param error null if the request was answered
   */
  record Read(
      String caller,
      String session,
      String operation,
      boolean isAtomic,
      String table,
      long minVersion,
      long startNanos,
      long endNanos,
      List<Answer> answers,
      @Nullable String error)
      implements Event {
    @Override
    public String toString() {
      return "%s %s on %s from %.3f to %.3f s"
          .formatted(caller, operation, table, startNanos / 1e9, endNanos / 1e9);
    }
  }

  /** The start of a command that may publish {@code content}, whatever it then reports. */
  record Submission(Content content, long timeNanos) implements Event {}

  /** A command that reported {@code version} as the number of {@code content}. */
  record Publication(Content content, long version, long startNanos, long endNanos)
      implements Event {}

  /**
   * The start of a command after which the table's first {@code keyCount} keys are suppressed, or
   * with {@code isConfirmed} the successful end of its wait.
   */
  record Suppression(String table, int keyCount, boolean isConfirmed, long timeNanos)
      implements Event {}

  /** From {@code timeNanos} on, {@code tables} share the version numbers of {@code dataset}. */
  record Membership(String dataset, List<String> tables, long timeNanos) implements Event {}

  /** From {@code timeNanos} on, callers whose name starts with the prefix must get this result. */
  record Expectation(String callerPrefix, Result result, long timeNanos) implements Event {}

  /** What a caller must get. The default is {@code ANSWER}. */
  enum Result {
    ANSWER,
    ANSWER_OR_ERROR,
    /** An error other than a timeout. */
    FAST_ERROR
  }
}

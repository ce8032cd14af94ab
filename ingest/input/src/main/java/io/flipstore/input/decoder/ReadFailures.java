package io.flipstore.input.decoder;

import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.flipstore.input.InputException;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.row.Field;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.util.Objects;

/** Turns the exceptions of the format libraries into messages for the user. */
public final class ReadFailures {
  public static final String HEAP_HINT =
      ". Raise the heap with FLIPSTORE_JAVA_OPTIONS=-Xmx, or write smaller pages";

  private ReadFailures() {}

  /** Converts a failure while reading {@code file} to an exception that names the file. */
  public static IOException describeFailure(InputFile file, Throwable failure) {
    if (failure instanceof RowOutput.SinkException sinkFailure) {
      return sinkFailure.unwrapCause();
    }
    Throwable cause = failure;
    while (!(cause instanceof IOException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause instanceof InputException described) {
      return described;
    }
    String problem = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (cause instanceof EOFException) {
      problem = "it is truncated";
    } else if (cause instanceof StackOverflowError) {
      // The Avro and Parquet libraries recurse on nested data without a limit.
      problem = "a value or the schema is nested too deeply";
    } else if (getRootCause(cause) instanceof StreamConstraintsException limit) {
      problem = "in the schema, " + describeLimit(limit);
    } else if (problem.contains("maxWorkingSetBytes")) {
      problem = problem.replaceFirst(" \\(hardwood[^)]*\\)", "") + HEAP_HINT;
    } else if (cause instanceof AccessDeniedException) {
      problem = "permission denied";
    } else if (cause instanceof CharacterCodingException) {
      problem = "its text is invalid in the encoding given with --encoding";
    }
    return new InputException(file.name() + ": cannot read the file: " + problem, failure);
  }

  private static Throwable getRootCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause == null ? failure : getRootCause(cause);
  }

  /** Returns which limit a row exceeds. These messages of Jackson quote no input. */
  public static String describeLimit(StreamConstraintsException failure) {
    String message = failure.getOriginalMessage();
    return message.contains("nesting depth")
        ? Field.NESTING_PROBLEM
        : message.replaceFirst(", from `.*`", "");
  }
}

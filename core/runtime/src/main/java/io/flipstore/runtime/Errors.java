package io.flipstore.runtime;

import java.io.UncheckedIOException;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Turns exceptions into messages for users. */
public final class Errors {
  private Errors() {}

  /** Returns the message of {@code error}, completed where the JDK gives only a path or a host. */
  public static String describe(Throwable error) {
    Throwable cause = error.getCause();
    String message = error.getMessage();
    if (cause != null && (message == null || message.equals(cause.toString()))) {
      return describe(cause);
    }
    if (message == null) {
      return error.getClass().getSimpleName();
    }
    return switch (error) {
      case NoSuchFileException e when e.getReason() == null ->
          message + ": no such file or directory";
      case AccessDeniedException e when e.getReason() == null -> message + ": permission denied";
      case FileAlreadyExistsException e when e.getReason() == null -> message + ": already exists";
      case NotDirectoryException _ -> message + ": not a directory";
      case UnknownHostException _ -> "Unknown host " + message;
      case UncheckedIOException _ when cause != null && !message.contains(describe(cause)) ->
          message + ": " + describe(cause);
      default -> message;
    };
  }
}

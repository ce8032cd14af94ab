package io.flipstore.objectstore;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies the SDK's unchecked exceptions and converts them to checked ones. */
final class S3Errors {

  static final int RANGE_NOT_SATISFIABLE = 416;
  static final int NOT_IMPLEMENTED = 501;
  private static final int FORBIDDEN = 403;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  /** A conditional write found the object. */
  static final class ObjectExistsException extends IOException {
    private static final long serialVersionUID = 1L;

    ObjectExistsException(String message) {
      super(message);
    }
  }

  private S3Errors() {}

  /** S3 replies 409 to a conditional write that races with another request, and expects a retry. */
  static boolean isConditionalConflict(Throwable error) {
    return hasStatus(error, CONFLICT);
  }

  static boolean hasStatus(@Nullable Throwable error, int statusCode) {
    return error instanceof S3Exception reply && reply.statusCode() == statusCode;
  }

  static IOException convertError(String operation, String location, RuntimeException error) {
    if (error instanceof NoSuchKeyException) {
      return new BlobNotFoundException(location);
    }
    String context = "Cannot " + operation + " " + location + ": ";
    if (error instanceof AbortedException) {
      return new InterruptedIOException(context + "interrupted");
    }
    if (hasStatus(error, PRECONDITION_FAILED)) {
      return new ObjectExistsException(context + error.getMessage());
    }
    if (hasStatus(error, FORBIDDEN)) {
      return new BlobAccessDeniedException(context + error.getMessage(), error);
    }
    return new IOException(context + error.getMessage(), error);
  }
}

package io.flipstore.objectstore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies the SDK's unchecked exceptions and converts them to checked ones. */
final class S3Errors {

  static final int RANGE_NOT_SATISFIABLE = 416;
  static final int NOT_IMPLEMENTED = 501;
  private static final int OK = 200;
  private static final int FORBIDDEN = 403;
  private static final int PRECONDITION_FAILED = 412;
  private static final int SERVICE_UNAVAILABLE = 503;

  /** S3 replies 409 to a conditional write that races with another request, and expects a retry. */
  private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(409, 500, 502, 504);

  /** The next attempt takes the credentials that have replaced the expired ones. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of("InternalError", "RequestTimeout", "ExpiredToken", "TokenRefreshRequired");

  /** A conditional write found the object. */
  static final class ObjectExistsException extends IOException {
    private static final long serialVersionUID = 1L;

    ObjectExistsException(String message) {
      super(message);
    }
  }

  private S3Errors() {}

  /** Returns whether another attempt may succeed. */
  static boolean isTransient(RuntimeException error) {
    if (error instanceof AwsServiceException reply) {
      return isThrottling(reply)
          || reply.isClockSkewException()
          || TRANSIENT_STATUS_CODES.contains(reply.statusCode())
          || (reply.awsErrorDetails() != null
              && TRANSIENT_ERROR_CODES.contains(
                  String.valueOf(reply.awsErrorDetails().errorCode())));
    }
    return error instanceof ApiCallAttemptTimeoutException
        || (!(error instanceof AbortedException)
            && Stream.<Throwable>iterate(error, Objects::nonNull, Throwable::getCause)
                .anyMatch(IOException.class::isInstance));
  }

  /** The reply to a HEAD request has no body, and so lacks the error code SlowDown. */
  static boolean isThrottling(RuntimeException error) {
    return error instanceof AwsServiceException reply
        && (reply.isThrottlingException() || reply.statusCode() == SERVICE_UNAVAILABLE);
  }

  /** Describes a transient error without the details that differ between requests. */
  static String describeKind(RuntimeException error) {
    return error instanceof AwsServiceException reply
        ? "status " + reply.statusCode()
        : "a connection error or a timeout";
  }

  static boolean hasStatus(@Nullable Throwable error, int statusCode) {
    return error instanceof S3Exception reply && reply.statusCode() == statusCode;
  }

  /** Returns the exception that a request for that object alone would have thrown. */
  static AwsServiceException convertObjectError(S3Error error) {
    return S3Exception.builder()
        .statusCode("AccessDenied".equals(error.code()) ? FORBIDDEN : OK)
        .awsErrorDetails(
            AwsErrorDetails.builder()
                .serviceName("S3")
                .errorCode(error.code())
                .errorMessage(error.key() + ": " + error.code() + ": " + error.message())
                .build())
        .build();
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

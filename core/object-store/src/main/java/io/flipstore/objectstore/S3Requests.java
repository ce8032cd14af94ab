package io.flipstore.objectstore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Sends and retries every request of one client. Each attempt is a new call of the SDK, because the
 * SDK's own retries keep the credentials of the first attempt. Thread-safe.
 */
final class S3Requests implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(S3Requests.class);

  /** A shorter wait is normal for a busy store. */
  private static final Duration MIN_REPORTED_WAIT = Duration.ofSeconds(2);

  private final S3Client client;
  private final Map<Backoff, String> errorsByWaitingRequest = new ConcurrentHashMap<>();

  S3Requests(S3Client client) {
    this.client = client;
  }

  /**
   * Converts the last failure to an exception that names {@code operation} and {@code location}.
   */
  <T> T sendRequest(
      String operation, S3Location location, Backoff backoff, Function<S3Client, T> request)
      throws IOException {
    try {
      while (true) {
        try {
          return request.apply(client);
        } catch (SdkException | UncheckedIOException e) {
          int attemptCount = backoff.getFailureCount() + 1;
          if (!S3Errors.isTransient(e) || !awaitRetry(operation, location, backoff, e)) {
            throw S3Errors.convertError(
                operation,
                location.toString(),
                e instanceof SdkException error
                    ? error.toBuilder().numAttempts(attemptCount).build()
                    : e);
          }
        }
      }
    } finally {
      errorsByWaitingRequest.remove(backoff);
    }
  }

  /** See {@link BlobStore#findRetriedError}. */
  Optional<String> findRetriedError() {
    return errorsByWaitingRequest.values().stream().findAny();
  }

  private boolean awaitRetry(
      String operation, S3Location location, Backoff backoff, RuntimeException error)
      throws IOException {
    if (backoff.getElapsedTime().compareTo(MIN_REPORTED_WAIT) >= 0) {
      if (errorsByWaitingRequest.isEmpty()) {
        LOG.warn("Cannot {} {}, and will retry: {}", operation, location, error.getMessage());
      }
      errorsByWaitingRequest.put(backoff, S3Errors.describeKind(error));
    }
    return backoff.awaitRetry(S3Errors.isThrottling(error));
  }

  @Override
  public void close() {
    client.close();
  }
}

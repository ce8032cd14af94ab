package io.flipstore.objectstore;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** The body of a ranged GET. A timer aborts a read that exceeds the progress timeout. */
final class S3Download extends BlobDownload {

  private static final Pattern CONTENT_RANGE =
      Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");
  private static final int CHECKS_PER_TIMEOUT = 4;
  private static final long NOT_READING = Long.MIN_VALUE;

  private final S3Location location;
  private final ResponseInputStream<GetObjectResponse> body;
  private final Duration progressTimeout;
  private final Future<?> timeoutCheck;
  private long remainingBytes;
  private volatile long readStartNanos = NOT_READING;
  private volatile boolean isTimedOut;
  private volatile boolean isConnectionReleased;

  private S3Download(
      S3Location location,
      ResponseInputStream<GetObjectResponse> body,
      long rangeBytes,
      Duration progressTimeout) {
    this.location = location;
    this.body = body;
    this.progressTimeout = progressTimeout;
    remainingBytes = rangeBytes;
    long periodNanos = progressTimeout.toNanos() / CHECKS_PER_TIMEOUT;
    timeoutCheck =
        S3ClientFactory.TIMEOUT_TIMER.scheduleWithFixedDelay(
            this::abortIfStalled, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  static S3Download open(S3Location location, long offset, long length, Duration progressTimeout)
      throws IOException {
    boolean isOpenEnded = length >= Long.MAX_VALUE - offset;
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .range(
                "bytes=" + offset + "-" + (isOpenEnded ? "" : Long.toString(offset + length - 1)))
            .overrideConfiguration(
                location.createOverrides().toBuilder()
                    .apiCallAttemptTimeout(progressTimeout)
                    .build())
            .build();
    ResponseInputStream<GetObjectResponse> body =
        location.sendRequest(
            "read",
            location.retryPolicy() == RetryPolicy.SHORT ? progressTimeout : Backoff.NO_TIMEOUT,
            client -> client.getObject(request));
    String contentRange = String.valueOf(body.response().contentRange());
    Matcher matcher = CONTENT_RANGE.matcher(contentRange);
    if (!matcher.matches() || Long.parseLong(matcher.group(1)) != offset) {
      body.abort();
      throw new IOException(
          "Cannot read "
              + location
              + ": requested "
              + request.range()
              + ", received Content-Range "
              + contentRange);
    }
    long objectSizeBytes = Long.parseLong(matcher.group(2));
    return new S3Download(
        location, body, Math.min(length, objectSizeBytes - offset), progressTimeout);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (remainingBytes == 0) {
      return -1;
    }
    int count = readBody(target, offset, (int) Math.min(length, remainingBytes));
    remainingBytes -= count;
    if (remainingBytes == 0) {
      // Reading the end of the body returns the connection to the pool.
      isConnectionReleased = readBody(new byte[1], 0, 1) < 0;
    }
    return count;
  }

  private int readBody(byte[] target, int offset, int length) throws IOException {
    readStartNanos = System.nanoTime();
    try {
      int count = body.read(target, offset, length);
      if (count < 0 && remainingBytes > 0) {
        throw new EOFException("response ended with " + remainingBytes + " bytes missing");
      }
      return count;
    } catch (IOException e) {
      if (isTimedOut) {
        throw new SocketTimeoutException(
            "Cannot read " + location + ": no progress for " + progressTimeout.toMillis() + " ms");
      }
      throw new IOException("Cannot read " + location + ": " + e.getMessage(), e);
    } catch (SdkException e) {
      throw S3Errors.convertError("read", location.toString(), e);
    } finally {
      readStartNanos = NOT_READING;
    }
  }

  private void abortIfStalled() {
    long startNanos = readStartNanos;
    if (startNanos != NOT_READING && System.nanoTime() - startNanos >= progressTimeout.toNanos()) {
      isTimedOut = true;
      body.abort();
    }
  }

  @Override
  public void close() {
    timeoutCheck.cancel(false);
    if (!isConnectionReleased) {
      // Closing the body would first read the rest of it.
      body.abort();
    }
  }
}

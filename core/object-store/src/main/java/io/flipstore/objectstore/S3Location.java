package io.flipstore.objectstore;

import io.flipstore.format.Sha256;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * The target of a request: a full object key or key prefix on one server.
 *
 * @param endpoint null for AWS
 */
record S3Location(
    S3Requests requests,
    @Nullable String endpoint,
    String bucket,
    String key,
    RetryPolicy retryPolicy) {
  private static final Duration BASE_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 128 * 1024;
  private static final S3EndpointProvider DEFAULT_PROVIDER = S3EndpointProvider.defaultProvider();

  /** How an object is written. */
  enum PutOption {
    IF_ABSENT,
    /** The caller reads the object back unless the store confirms its SHA-256. */
    UNSIGNED_BODY
  }

  /** Consumes the body of a reply. */
  @FunctionalInterface
  interface BodyReader<T> {
    T readBody(AbortableInputStream body) throws IOException;
  }

  /** Runs {@code request} and converts its failure to an exception that names this location. */
  <T> T sendRequest(String operation, Function<S3Client, T> request) throws IOException {
    return sendRequest(operation, Backoff.NO_TIMEOUT, request);
  }

  /** Starts no attempt after {@code timeout}. */
  <T> T sendRequest(String operation, Duration timeout, Function<S3Client, T> request)
      throws IOException {
    return requests.sendRequest(operation, this, new Backoff(retryPolicy, timeout), request);
  }

  /** Reads the pages of a listing, and retries each by itself. */
  <T> List<T> readPages(
      String operation, long maxPageCount, Function<S3Client, Iterable<T>> paginator)
      throws IOException {
    // A paginator is lazy, and its iterator advances only after a successful request.
    Iterator<T> iterator = sendRequest(operation, paginator).iterator();
    List<T> pages = new ArrayList<>();
    while (pages.size() < maxPageCount && iterator.hasNext()) {
      pages.add(sendRequest(operation, client -> iterator.next()));
    }
    return pages;
  }

  AwsRequestOverrideConfiguration createOverrides() {
    return createOverrides(0);
  }

  /** Selects the server, and bounds each attempt because a socket write has no timeout. */
  AwsRequestOverrideConfiguration createOverrides(long uploadBytes) {
    AwsRequestOverrideConfiguration.Builder overrides =
        AwsRequestOverrideConfiguration.builder()
            .apiCallAttemptTimeout(
                BASE_ATTEMPT_TIMEOUT.plusSeconds(uploadBytes / MIN_UPLOAD_BYTES_PER_SECOND));
    if (endpoint != null) {
      S3EndpointProvider provider =
          parameters ->
              DEFAULT_PROVIDER.resolveEndpoint(parameters.toBuilder().endpoint(endpoint).build());
      overrides.endpointProvider(provider);
    }
    return overrides.build();
  }

  /** Returns whether the reply confirms that the store verified {@code sha256}. */
  boolean putObject(RequestBody body, Sha256 sha256, Set<PutOption> options) throws IOException {
    AwsRequestOverrideConfiguration.Builder overrides =
        createOverrides(body.optionalContentLength().orElseThrow()).toBuilder();
    PutObjectRequest.Builder request =
        PutObjectRequest.builder().bucket(bucket).key(key).checksumSHA256(encodeChecksum(sha256));
    if (options.contains(PutOption.IF_ABSENT)) {
      request.ifNoneMatch("*");
      // MinIO drops the connection after status 412, so it must not return to the pool.
      overrides.putHeader("Connection", "close");
    }
    if (options.contains(PutOption.UNSIGNED_BODY)) {
      overrides.putHeader(UnsignedBodyScheme.HEADER_NAME, UnsignedBodyScheme.HEADER_VALUE);
    }
    PutObjectResponse response =
        sendRequest(
            "write",
            s3 -> s3.putObject(request.overrideConfiguration(overrides.build()).build(), body));
    return encodeChecksum(sha256).equals(response.checksumSHA256());
  }

  /** Passes the object to {@code reader}, again from its start if the connection fails. */
  <T> T readObject(AwsRequestOverrideConfiguration overrides, BodyReader<T> reader)
      throws IOException {
    GetObjectRequest request =
        GetObjectRequest.builder().bucket(bucket).key(key).overrideConfiguration(overrides).build();
    ResponseTransformer<GetObjectResponse, T> transformer =
        (response, body) -> {
          try {
            return reader.readBody(body);
          } catch (IOException e) {
            throw RetryableException.create("Cannot read the response: " + e.getMessage(), e);
          }
        };
    return sendRequest("read", s3 -> s3.getObject(request, transformer));
  }

  static String encodeChecksum(Sha256 sha256) {
    return Base64.getEncoder().encodeToString(sha256.toBytes());
  }

  S3Location withKey(String fullKey) {
    return new S3Location(requests, endpoint, bucket, fullKey, retryPolicy);
  }

  S3Location withLongRetries() {
    return new S3Location(requests, endpoint, bucket, key, RetryPolicy.LONG);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + key + (endpoint == null ? "" : " at " + endpoint);
  }
}

package io.flipstore.objectstore;

import io.flipstore.format.Sha256;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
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
 * @param hasLongRetriesByDefault whether {@link #createOverrides()} selects long retries
 */
record S3Location(
    S3Client client,
    @Nullable String endpoint,
    String bucket,
    String key,
    boolean hasLongRetriesByDefault) {
  private static final Duration BASE_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 128 * 1024;
  // A long build should outlast an outage of the store. The later delays average 10 s.
  private static final int MAX_LONG_RETRY_ATTEMPTS = 60;
  private static final S3EndpointProvider DEFAULT_PROVIDER = S3EndpointProvider.defaultProvider();

  /** How an object is written. */
  enum PutOption {
    IF_ABSENT,
    LONG_RETRIES,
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
    try {
      return request.apply(client);
    } catch (SdkException | UncheckedIOException e) {
      throw S3Errors.convertError(operation, toString(), e);
    }
  }

  AwsRequestOverrideConfiguration createOverrides() {
    return createOverrides(0, hasLongRetriesByDefault);
  }

  /** Selects the server, and bounds each attempt because a socket write has no timeout. */
  AwsRequestOverrideConfiguration createOverrides(long uploadBytes, boolean hasLongRetries) {
    AwsRequestOverrideConfiguration.Builder overrides =
        AwsRequestOverrideConfiguration.builder()
            .apiCallAttemptTimeout(
                BASE_ATTEMPT_TIMEOUT.plusSeconds(uploadBytes / MIN_UPLOAD_BYTES_PER_SECOND));
    if (hasLongRetries) {
      overrides.addPlugin(service ->
          service.overrideConfiguration(configuration ->
              configuration.retryStrategy(
                  S3ClientFactory.createRetryStrategy(MAX_LONG_RETRY_ATTEMPTS))));
    }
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
        createOverrides(
            body.optionalContentLength().orElseThrow(), options.contains(PutOption.LONG_RETRIES))
            .toBuilder();
    PutObjectRequest.Builder request =
        PutObjectRequest.builder().bucket(bucket).key(key).checksumSHA256(encodeChecksum(sha256));
    if (options.contains(PutOption.IF_ABSENT)) {
      request.ifNoneMatch("*");
      // MinIO drops the connection after status 412, so it must not return to the pool.
      overrides.putHeader("Connection", "close");
    }
    if (options.contains(PutOption.UNSIGNED_BODY)) {
      overrides.addPlugin(service -> service.putAuthScheme(UnsignedBodyScheme.INSTANCE));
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
    return new S3Location(client, endpoint, bucket, fullKey, hasLongRetriesByDefault);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + key + (endpoint == null ? "" : " at " + endpoint);
  }
}

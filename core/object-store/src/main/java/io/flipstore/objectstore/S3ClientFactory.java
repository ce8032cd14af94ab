package io.flipstore.objectstore;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SystemPropertyTlsKeyManagersProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.internal.conn.SdkTlsSocketFactory;
import software.amazon.awssdk.http.apache5.internal.impl.ConnectionManagerAwareHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures the AWS SDK. */
final class S3ClientFactory {
  /** Replaces the five timer threads that the SDK would start for each client. */
  static final ScheduledExecutorService TIMEOUT_TIMER = DaemonTimers.createTimer("s3-timeout");

  private static final int MAX_CONNECTIONS = 256;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  // A server may send nothing while it syncs a large upload. Other requests set shorter timeouts.
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(5);

  private S3ClientFactory() {}

  static S3Client createClient(BlobStoreSettings settings, int receiveBufferBytes)
      throws IOException {
    Apache5HttpClient.Builder httpClient =
        Apache5HttpClient.builder()
            .maxConnections(MAX_CONNECTIONS)
            .connectionTimeout(CONNECT_TIMEOUT)
            .socketTimeout(SOCKET_TIMEOUT)
            .tlsSocketStrategy(createTlsStrategy(settings.caFile()));
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(defaults ->
                setReceiveBuffer(httpClient.buildWithDefaults(defaults), receiveBufferBytes))
            // An input can be in a bucket of another region.
            .crossRegionAccessEnabled(true)
            .putAuthScheme(UnsignedBodyScheme.INSTANCE)
            .forcePathStyle(!settings.endpoints().isEmpty())
            // Uploads state their checksum in a header, because many S3 servers reject checksum
            // trailers.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(overrides ->
                overrides
                    .scheduledExecutorService(TIMEOUT_TIMER)
                    // S3Requests retries instead.
                    .retryStrategy(AwsRetryStrategy.doNotRetry()));
    if (settings.region() != null) {
      builder.region(Region.of(settings.region()));
    } else if (!settings.endpoints().isEmpty()) {
      builder.region(Region.US_EAST_1);
    }
    if (settings.accessKey() != null) {
      builder.credentialsProvider(
          StaticCredentialsProvider.create(
              AwsBasicCredentials.create(settings.accessKey(), settings.secretKey())));
    }
    try {
      return builder.build();
    } catch (SdkException e) {
      throw new IOException("Invalid blob_store configuration: " + e.getMessage(), e);
    }
  }

  /** The SDK has no such option, and no accessor for its connection pool. */
  private static SdkHttpClient setReceiveBuffer(SdkHttpClient client, int bufferBytes) {
    if (bufferBytes == 0) {
      return client;
    }
    try {
      Field field = Apache5HttpClient.class.getDeclaredField("httpClient");
      field.setAccessible(true);
      var pool =
          (PoolingHttpClientConnectionManager)
              ((ConnectionManagerAwareHttpClient) field.get(client))
                  .getHttpClientConnectionManager();
      pool.setDefaultSocketConfig(
          SocketConfig.custom()
              .setSoTimeout(Timeout.of(SOCKET_TIMEOUT))
              .setTcpNoDelay(true)
              .setRcvBufSize(bufferBytes)
              .build());
      return client;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Apache5HttpClient has no field httpClient", e);
    }
  }

  /** Returns the SDK's own strategy, on a {@link BufferedSocket}. */
  private static TlsSocketStrategy createTlsStrategy(@Nullable Path caFile) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          SystemPropertyTlsKeyManagersProvider.create().keyManagers(),
          caFile == null ? null : loadTrustManagers(caFile),
          null);
      TlsSocketStrategy strategy = new SdkTlsSocketFactory(context, new DefaultHostnameVerifier());
      return (socket, host, port, attachment, httpContext) ->
          strategy.upgrade(new BufferedSocket(socket), host, port, attachment, httpContext);
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot initialize TLS for the blob store: " + e, e);
    }
  }

  private static TrustManager[] loadTrustManagers(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustStore);
      return factory.getTrustManagers();
    } catch (GeneralSecurityException | IOException e) {
      throw new IOException("Cannot load blob_store.ca_file " + caFile + ": " + e, e);
    }
  }
}

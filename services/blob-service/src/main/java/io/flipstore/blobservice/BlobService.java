package io.flipstore.blobservice;

import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.CallbackMetrics;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.gaul.s3proxy.AccessGrant;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;

/** An S3 server for the configured bucket, backed by a local directory. */
final class BlobService implements Closeable {
  private static final long STOP_TIMEOUT_MILLIS = 2_000;
  // A paced download stops reading while the other replica group has its turn.
  private static final long IDLE_TIMEOUT_MILLIS = 180_000;
  // Each running download occupies a thread.
  private static final int MAX_THREAD_COUNT = 1_024;

  private final S3Proxy proxy;

  /** Creates the bucket if needed and starts to listen on {@code address}. */
  BlobService(NodeContext context, InetSocketAddress address, PathSyncer syncer)
      throws IOException {
    context.checkListenAddress(address);
    BlobStoreSettings settings =
        context
            .getConfiguration()
            .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
    if (settings.accessKey() == null || settings.secretKey() == null) {
      throw new ConfigurationException(
          "The blob service requires blob_store.access_key and blob_store.secret_key");
    }
    if (settings.endpoints().size() == 1) { // With several, this process does not know its own.
      Optional.ofNullable(URI.create(settings.endpoints().getFirst()).getHost())
          .ifPresent(host ->
              context
                  .findCertificate()
                  .ifPresent(certificate -> certificate.requireHostName(host)));
    }
    Path rootDirectory =
        prepareDirectories(context.getDataDirectory().toRealPath(), settings.bucket(), syncer);
    new CallbackMetrics(context.getMetricsRegistry(), "flipstore_blob_")
        .addGauge(
            "disk_free_bytes",
            "Free space on the data directory's disk",
            rootDirectory.toFile()::getUsableSpace);
    DurableBackend backend =
        new DurableBackend(rootDirectory, syncer, context.getMetricsRegistry());
    proxy =
        configureEndpoint(address, context.findCertificate())
            .blobStore(backend)
            .awsAuthentication(
                AuthenticationType.AWS_V4, settings.accessKey(), settings.secretKey())
            .jettyMaxThreads(MAX_THREAD_COUNT)
            .jettyIdleTimeout(IDLE_TIMEOUT_MILLIS)
            .stopTimeout(STOP_TIMEOUT_MILLIS)
            .build();
    proxy.setBlobStoreLocator(
        new PrivateAccessLocator(
            settings.accessKey(), new AccessGrant(settings.secretKey(), backend)));
    try {
      proxy.start();
    } catch (Exception e) {
      throw new ListenException(address, e);
    }
  }

  boolean isRunning() {
    return proxy.getState().equals("STARTED");
  }

  int getPort() {
    return Math.max(proxy.getPort(), proxy.getSecurePort());
  }

  @Override
  public void close() throws IOException {
    try {
      proxy.stop();
    } catch (Exception e) {
      throw new IOException("Cannot stop the S3 server: " + Errors.describe(e), e);
    }
  }

  private static S3Proxy.Builder configureEndpoint(
      InetSocketAddress address, Optional<HostCertificate> certificate) {
    String authority =
        Addresses.formatAddress(address.getAddress().getHostAddress(), address.getPort());
    if (certificate.isEmpty()) {
      return S3Proxy.builder().endpoint(URI.create("http://" + authority));
    }

    return S3Proxy.builder()
        .secureEndpoint(URI.create("https://" + authority))
        .sslContext(certificate.get().createJdkContext());
  }

  /** Creates the bucket, deletes the temporary files of a crashed run and returns the root. */
  private static Path prepareDirectories(Path dataDirectory, String bucket, PathSyncer syncer)
      throws IOException {
    if (!bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
      throw new ConfigurationException(
          "Invalid blob_store.bucket '"
              + bucket
              + "': expected 3 to 63 lowercase letters, digits, '.' or '-'");
    }
    Path rootDirectory = dataDirectory.resolve("buckets");
    // S3Proxy creates temporaryDirectory for each write. Creating it here fails on a full disk.
    Path temporaryDirectory =
        Files.createDirectories(rootDirectory.resolve(bucket))
            .resolve(SyncingFileSystemProvider.TEMPORARY_DIRECTORY);
    if (Files.exists(temporaryDirectory)) {
      try (DirectoryStream<Path> temporaryFiles = Files.newDirectoryStream(temporaryDirectory)) {
        for (Path file : temporaryFiles) {
          Files.delete(file);
        }
      }
    }
    for (Path directory : List.of(rootDirectory, dataDirectory)) {
      syncer.syncPath(directory);
    }
    return rootDirectory;
  }
}

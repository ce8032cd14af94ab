package io.flipstore.runtime;

import io.flipstore.protocol.Limits;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpService;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * What every service process has: an identity, a locked data directory, the configuration, the
 * accepted tokens and a metrics registry. Thread-safe.
 */
public final class NodeContext implements AutoCloseable {

  private final String id;
  private final Path dataDirectory;
  private final Configuration configuration;
  private final boolean isInsecure;
  private final FileChannel lockFile;
  private final TokenStore tokenStore;
  private final Optional<HostCertificate> certificate;
  private final PrometheusRegistry metricsRegistry = new PrometheusRegistry();

  /**
   * Creates {@code dataDirectory} if needed, and locks it against other processes.
   *
   * @param isInsecure whether non-loopback addresses are allowed without TLS and tokens
   */
  public NodeContext(String id, Path dataDirectory, Configuration configuration, boolean isInsecure)
      throws IOException {
    this.id = Limits.checkName("node id", id);
    this.dataDirectory = Files.createDirectories(dataDirectory).toAbsolutePath();
    FilePermissions.restrictAccess(dataDirectory);
    this.configuration = configuration;
    this.isInsecure = isInsecure;
    certificate =
        configuration
            .findTls()
            .filter(tls -> tls.certificateFile() != null)
            .map(HostCertificate::new);
    configuration.findTls().ifPresent(this::registerCertificateExpiry);
    lockFile = lockDirectory(dataDirectory);
    try {
      tokenStore = TokenStore.open(configuration);
    } catch (RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  public String getId() {
    return id;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  public TokenStore getTokenStore() {
    return tokenStore;
  }

  public PrometheusRegistry getMetricsRegistry() {
    return metricsRegistry;
  }

  /** Returns the certificate for a listening port, or empty if the cluster uses plaintext. */
  public Optional<HostCertificate> findCertificate() {
    configuration.findTls().ifPresent(TlsSettings::requireCertificateFile);
    return certificate;
  }

  /** Returns when the certificate that this process presents expires, or empty if it has none. */
  public Optional<Instant> findCertificateExpiry() {
    return certificate.map(HostCertificate::getExpiry);
  }

  /** Returns whether peers refuse this process's certificate because it has expired. */
  public boolean isCertificateExpired() {
    return findCertificateExpiry().filter(Instant.now()::isAfter).isPresent();
  }

  /** Returns why a process of any role is not ready, or empty. */
  public Optional<String> findReadinessFailure() {
    return isCertificateExpired()
        ? Optional.of("The process's certificate has expired")
        : Optional.empty();
  }

  /** Lookups need a token with TLS. Without TLS the port is on loopback or explicitly insecure. */
  public boolean isLookupTokenRequired() {
    return configuration.findTls().isPresent();
  }

  /** Refuses a non-loopback address without TLS and tokens, unless the process is insecure. */
  public void checkListenAddress(InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw new ConfigurationException("Cannot resolve listen host " + address.getHostString());
    }
    boolean isSecure =
        configuration.findPath("tls.certificate_file").isPresent()
            && configuration.findPath("tokens_file").isPresent();
    if (!isSecure && !isInsecure && !address.getAddress().isLoopbackAddress()) {
      throw new ConfigurationException(
          "Refusing to listen on non-loopback address "
              + address.getHostString()
              + " without the tls and tokens_file settings. Create them with 'flipstore init', or pass --insecure");
    }
  }

  /**
   * Checks and binds {@code address}, and adds the metrics and health routes. The caller adds its
   * own routes, then starts and closes the result.
   */
  public HttpService createHttpService(InetSocketAddress address, BooleanSupplier isReady)
      throws IOException {
    checkListenAddress(address);
    HttpService service = new HttpService(address, findCertificate().orElse(null), tokenStore);
    new MonitoringRoutes(
            metricsRegistry,
            () -> isReady.getAsBoolean() && findReadinessFailure().isEmpty(),
            tokenStore,
            isLookupTokenRequired())
        .addTo(service);
    return service;
  }

  @Override
  public void close() throws IOException {
    tokenStore.close();
    certificate.ifPresent(HostCertificate::close);
    lockFile.close();
  }

  private void registerCertificateExpiry(TlsSettings tls) {
    Instant initialExpiry = tls.readEarliestExpiry();
    new CallbackMetrics(metricsRegistry, "flipstore_")
        .addGauge(
            "certificate_expiry_timestamp_seconds",
            "When the first of this process's TLS certificates expires",
            () -> findCertificateExpiry().orElse(initialExpiry).getEpochSecond());
  }

  private static FileChannel lockDirectory(Path directory) throws IOException {
    FileChannel channel;
    try {
      channel = openLockFile(directory.resolve("process.lock"));
    } catch (IOException e) {
      if (!Errno.isCorruptPath(e)) {
        throw e;
      }
      // Every process gets this error until fsck has run, which needs the file system unmounted.
      channel = openLockFile(directory.resolve("process.lock.replacement"));
    }
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("Data directory " + directory + " is in use by another process");
    }
    return channel;
  }

  private static FileChannel openLockFile(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }
}

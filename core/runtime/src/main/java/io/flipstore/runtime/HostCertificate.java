package io.flipstore.runtime;

import io.flipstore.protocol.net.TlsFiles;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate that a process presents on all its ports. New connections get a renewed one
 * within a second of a change to its files. Files that cannot complete a handshake are ignored.
 * Thread-safe.
 */
public final class HostCertificate implements AutoCloseable {
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private static final Logger LOG = LoggerFactory.getLogger(HostCertificate.class);

  private final TlsSettings settings;
  private final List<Runnable> reloadListeners = new CopyOnWriteArrayList<>();
  private final Future<?> polling;
  private volatile SSLContext context;
  private volatile Instant expiry;

  HostCertificate(TlsSettings settings) {
    this.settings = settings;
    WatchedFiles files =
        new WatchedFiles(
            "a file of the tls settings",
            List.of(
                settings.caFile(), settings.requireCertificateFile(), settings.requireKeyFile()));
    context = settings.createSslContext();
    expiry = settings.readEarliestExpiry();
    polling = files.startPolling(this::reloadFiles);
  }

  /** Returns whether {@code expiry} has passed or is near enough to be reported. */
  public static boolean isExpiryWarningDue(Instant expiry) {
    return expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD));
  }

  public TlsSettings getSettings() {
    return settings;
  }

  /** Returns when the loaded certificate or its CA expires, whichever is first. */
  public Instant getExpiry() {
    return expiry;
  }

  public SSLContext createJdkContext() {
    return new DelegatingSslContext(() -> context);
  }

  public SslContext createNettyContext() {
    return TlsFiles.createServerContext(createJdkContext());
  }

  /** Runs {@code listener} after each reload. If it throws, the reload is repeated. */
  public void addReloadListener(Runnable listener) {
    reloadListeners.add(listener);
  }

  @Override
  public void close() {
    polling.cancel(false);
  }

  private void reloadFiles() {
    SSLContext reloaded = settings.createSslContext();
    checkHandshake(reloaded);
    context = reloaded;
    expiry = settings.readEarliestExpiry();
    reloadListeners.forEach(Runnable::run);
    LOG.info("Reloaded {}: valid until {}", settings.certificateFile(), expiry);
  }

  /**
   * Throws if the key does not match the certificate, or the certificate is not valid under the CA.
   */
  private static void checkHandshake(SSLContext context) {
    EmbeddedChannel client = createEndpoint(context, true);
    EmbeddedChannel server = createEndpoint(context, false);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.outboundMessages().remove());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.outboundMessages().remove());
        }
      }
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static EmbeddedChannel createEndpoint(SSLContext context, boolean isClient) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    return new EmbeddedChannel(new SslHandler(engine));
  }
}

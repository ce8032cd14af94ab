package io.flipstore.runtime;

import io.flipstore.protocol.net.TlsFiles;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate that a process presents on all its ports. New connections get a renewed one
 * within a second of a change to its files. Files that its peers would refuse are ignored.
 * Thread-safe.
 */
public final class HostCertificate implements AutoCloseable {
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private static final Logger LOG = LoggerFactory.getLogger(HostCertificate.class);

  /** A handshake that peers make. A null {@code host} is not compared with the certificate. */
  private record PeerCheck(@Nullable String host, boolean isMutual, String failure) {}

  private final TlsSettings settings;
  private final List<Runnable> reloadListeners = new CopyOnWriteArrayList<>();
  private final List<PeerCheck> peerChecks = new CopyOnWriteArrayList<>();
  private final Future<?> polling;

  /** Has the CAs that clients, here and in other processes, trust until they restart. */
  private final SSLContext initialContext;

  private volatile SSLContext context;
  private volatile Instant expiry;
  private volatile @Nullable String acceptedHost;
  private volatile TlsSettings.Contents contents;

  HostCertificate(TlsSettings settings) {
    this.settings = settings;
    WatchedFiles files =
        new WatchedFiles(
            "a file of the tls settings",
            List.of(
                settings.caFile(), settings.requireCertificateFile(), settings.requireKeyFile()));
    contents = settings.readContents();
    initialContext = settings.createSslContext();
    context = initialContext;
    expiry = settings.readEarliestExpiry();
    polling = files.startPolling(this::reloadFiles);
  }

  /** Returns whether {@code expiry} has passed or is near enough to be reported. */
  public static boolean isExpiryWarningDue(Instant expiry) {
    return expiry.isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD));
  }

  /** Returns what was loaded last, which the files may no longer hold. */
  public TlsSettings.Contents getContents() {
    return contents;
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

  /** Ignores a replacement that lacks {@code host}, to which peers connect. */
  public void requireHostName(String host) {
    peerChecks.add(new PeerCheck(host, false, "does not name the host " + host));
  }

  /**
   * Throws if clients that connect to {@code host} would refuse the loaded certificate, unless it
   * has expired. A process with an expired one is unready, and waits for a renewal that names
   * {@code host}.
   */
  public void checkAcceptance(String host) {
    acceptedHost = host;
    try {
      checkHandshake(context, context, host, false);
    } catch (DecoderException e) {
      if (expiry.isAfter(Instant.now())) {
        throw new ConfigurationException(
            "Clients that trust %s would refuse %s for host %s: %s"
                .formatted(settings.caFile(), settings.certificateFile(), host, Errors.describe(e)),
            e);
      }
    }
  }

  /** Ignores a replacement with which this process cannot connect to a peer's mutual TLS port. */
  public void requireClientAuthentication() {
    peerChecks.add(new PeerCheck(null, true, "does not allow client authentication"));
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
    TlsSettings.Contents reloadedContents = settings.readContents();
    SSLContext reloaded = settings.createSslContext();
    Instant reloadedExpiry = settings.readEarliestExpiry();
    checkHandshake(reloaded, reloaded, acceptedHost, false);
    checkHandshake(initialContext, reloaded, null, false);
    if (reloadedExpiry.isBefore(Instant.now())) {
      throw new ConfigurationException(
          "The CA of " + settings.certificateFile() + " expired at " + reloadedExpiry);
    }
    for (PeerCheck check : peerChecks) {
      // A check that the loaded certificate fails too must not prevent a renewal.
      if (!isPassing(reloaded, check) && isPassing(context, check)) {
        throw new ConfigurationException(settings.certificateFile() + " " + check.failure());
      }
    }
    if (!reloadedContents.equals(settings.readContents())) {
      throw new ConfigurationException("A file of the tls settings changed while it was checked");
    }
    contents = reloadedContents;
    context = reloaded;
    expiry = reloadedExpiry;
    reloadListeners.forEach(Runnable::run);
    LOG.info("Reloaded {}: valid until {}", settings.certificateFile(), expiry);
  }

  private static boolean isPassing(SSLContext context, PeerCheck check) {
    try {
      checkHandshake(context, context, check.host(), check.isMutual());
      return true;
    } catch (DecoderException e) {
      return false;
    }
  }

  /**
   * Throws if the key does not match the certificate, or the certificate is not valid under the CA.
   */
  private static void checkHandshake(
      SSLContext clientContext, SSLContext serverContext, @Nullable String host, boolean isMutual) {
    // Without a port, no session is cached or resumed.
    SSLEngine clientEngine = clientContext.createSSLEngine(host, -1);
    SSLParameters parameters = clientEngine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm(host == null ? null : "HTTPS");
    clientEngine.setSSLParameters(parameters);
    SSLEngine serverEngine = serverContext.createSSLEngine();
    serverEngine.setNeedClientAuth(isMutual);
    EmbeddedChannel client = createEndpoint(clientEngine, true);
    EmbeddedChannel server = createEndpoint(serverEngine, false);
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

  private static EmbeddedChannel createEndpoint(SSLEngine engine, boolean isClient) {
    engine.setUseClientMode(isClient);
    SslHandler handler = new SslHandler(engine);
    // The handshake does no I/O, so only an overloaded host could exceed a timeout.
    handler.setHandshakeTimeoutMillis(0);
    return new EmbeddedChannel(handler);
  }
}

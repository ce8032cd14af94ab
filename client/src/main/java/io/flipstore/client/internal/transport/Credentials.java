package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.protocol.net.TlsFiles;
import io.flipstore.protocol.settings.TokenReader;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The TLS context and the current token of one client. Thread-safe. */
public final class Credentials {
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final @Nullable Path tokenFile;
  private final @Nullable SslContext sslContext;
  private final AtomicBoolean isReloadScheduled = new AtomicBoolean();
  private volatile String token;
  private long nextWarningNanos = System.nanoTime();

  Credentials(ClientSettings settings) {
    tokenFile = settings.tokenFile();
    try {
      token = readToken(tokenFile);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read token_file " + tokenFile + ": " + e, e);
    }
    Path caFile = settings.caFile();
    try {
      sslContext = caFile == null ? null : TlsFiles.createClientContext(caFile);
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException("Cannot read tls.ca_file " + caFile + ": " + e, e);
    }
  }

  @Nullable SslContext getSslContext() {
    return sslContext;
  }

  String getToken() {
    return token;
  }

  /** Rereads the token file in the background, unless such a read is already pending. */
  public void scheduleReload() {
    if (isReloadScheduled.compareAndSet(false, true)) {
      try {
        SharedThreads.BLOCKING_EXECUTOR.execute(() -> {
          try {
            reloadToken();
          } finally {
            isReloadScheduled.set(false);
          }
        });
      } catch (RuntimeException | Error e) {
        isReloadScheduled.set(false);
        throw e;
      }
    }
  }

  /** Rereads the token file, which may block. A missing or empty file keeps the previous token. */
  synchronized void reloadToken() {
    try {
      token = readToken(tokenFile);
    } catch (IOException e) {
      // Near the open file limit, failures alternate with successes many times a second.
      if (System.nanoTime() - nextWarningNanos >= 0) {
        nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
        LoggerFactory.getLogger(Credentials.class)
            .warn(
                "Cannot reread token_file {}; keeping the previous token: {}",
                tokenFile,
                e.toString());
      }
    }
  }

  private static String readToken(@Nullable Path file) throws IOException {
    return file == null ? "" : TokenReader.readToken(file);
  }
}

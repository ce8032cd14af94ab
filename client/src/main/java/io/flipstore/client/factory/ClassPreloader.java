package io.flipstore.client.factory;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.internal.ClusterClient;
import io.flipstore.client.internal.retry.Dispatcher;
import io.flipstore.client.internal.routing.RoutingSubscription;
import io.flipstore.client.internal.transport.RestartingEventLoop;
import io.flipstore.client.internal.transport.SocketConnection;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.DefaultChannelPipeline;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslHandler;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Loads the classes of a JVM's first client on several threads. Each task runs at most once, and
 * none is needed for correctness. Thread-safe. See journal/warm-start.md.
 *
 * <p>Netty's static initializers have cycles, so two threads that run them can deadlock. Only the
 * transport task initializes its classes, and a client starts after that task.
 */
public final class ClassPreloader {
  /** The transport task may need a class that the waiting thread is initializing. */
  private static final long TRANSPORT_TIMEOUT_MILLIS = 2000;

  private static final Task TRANSPORT = new Task(ClassPreloader::initializeTransport);
  private static final Task CLIENT = new Task(ClassPreloader::linkClientClasses);
  private static final Task TLS = new Task(ClassPreloader::initializeTls);

  private ClassPreloader() {}

  /** Starts to load what every client needs. */
  public static void startLoading() {
    TRANSPORT.startOnce();
    CLIENT.startOnce();
  }

  /** Starts to load what a TLS handshake needs. */
  public static void startLoadingTls() {
    TLS.startOnce();
  }

  /** Returns once the calling thread may start a client with {@code settings}. */
  public static void finishLoading(ClientSettings settings) {
    if (settings.caFile() != null) {
      startLoadingTls();
    }
    boolean isInterrupted = Thread.interrupted();
    try {
      TRANSPORT.join(TRANSPORT_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      isInterrupted = true;
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static Object initializeTransport() {
    EmbeddedClient.TRANSPORT.createIoHandlerFactory();
    ByteBufAllocator.DEFAULT.ioBuffer().writeBytes(Unpooled.EMPTY_BUFFER).release();
    return DefaultChannelId.newInstance();
  }

  /** Loads and verifies the types that a client's fields lead to, and initializes none. */
  private static Object linkClientClasses() {
    ArrayDeque<Class<?>> pending =
        new ArrayDeque<>(
            List.of(
                ClusterClient.class,
                RoutingSubscription.class,
                Dispatcher.class,
                SocketConnection.class,
                RestartingEventLoop.class,
                Bootstrap.class,
                EpollSocketChannel.class,
                DefaultChannelPipeline.class,
                SslHandler.class,
                JdkSslContext.class));
    Set<Class<?>> visited = new HashSet<>();
    for (Class<?> type; (type = pending.poll()) != null; ) {
      if (type.getClassLoader() != null && visited.add(type)) {
        for (Field field : type.getDeclaredFields()) {
          pending.add(field.getType());
        }
      }
    }
    return visited;
  }

  private static Object initializeTls() throws GeneralSecurityException, SSLException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, null, null);
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    engine.wrap(
        ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    KeyPair keys = KeyPairGenerator.getInstance("X25519").generateKeyPair();
    KeyAgreement agreement = KeyAgreement.getInstance("X25519");
    agreement.init(keys.getPrivate());
    agreement.doPhase(keys.getPublic(), true);
    byte[] secret = agreement.generateSecret();
    Mac mac = Mac.getInstance("HmacSHA384");
    mac.init(new SecretKeySpec(secret, "HmacSHA384"));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.ENCRYPT_MODE, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(128, secret));
    return cipher.doFinal(mac.doFinal());
  }

  private static final class Task extends Thread {
    private final Callable<?> action;
    private boolean isStarted;

    Task(Callable<?> action) {
      super("flipstore-client-preloader");
      this.action = action;
      setDaemon(true);
    }

    /** A concurrent caller must not return, and join, before the thread has started. */
    synchronized void startOnce() {
      if (!isStarted) {
        isStarted = true;
        start();
      }
    }

    @Override
    public void run() {
      try {
        action.call();
      } catch (Exception | LinkageError e) {
        // The client meets the same failure if it needs the class, and reports it.
      }
    }
  }
}

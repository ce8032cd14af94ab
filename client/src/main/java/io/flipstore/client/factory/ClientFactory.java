package io.flipstore.client.factory;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupListener;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.internal.ClusterClient;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Creates clients. Thread-safe. */
public final class ClientFactory {
  private ClientFactory() {}

  /** Implements {@link io.flipstore.client.FlipstoreClientBuilder#build}. */
  public static FlipstoreClient buildClient(
      @Nullable Path configFile, Map<String, ?> overrides, @Nullable LookupListener listener) {
    ClassPreloader.startLoading();
    ClientSettings settings = ClientSettings.parseFile(configFile, overrides);
    ClassPreloader.finishLoading(settings);
    ClusterClient client = ClusterClient.connect(settings);
    client.setLookupListener(listener);
    return client;
  }

  /** Starts a client on the JVM's shared event loops and waits until it has routing. */
  public static EmbeddedClient connect(ClientSettings settings) {
    return ClusterClient.connect(settings);
  }

  /**
   * Starts a client on the caller's {@link EmbeddedClient#TRANSPORT} event loops. Lookups fail
   * until {@link EmbeddedClient#isReady}. A lookup that starts on one of the loops also completes
   * on it.
   *
   * @param hasVersionFloors false only for a proxy whose callers carry their own version tokens. If
   *     true, the client is ready only once its floors cover every version that an earlier process
   *     can have delivered
   */
  public static EmbeddedClient startOnEventLoops(
      ClientSettings settings, List<EventLoop> eventLoops, boolean hasVersionFloors) {
    return ClusterClient.startOnEventLoops(settings, eventLoops, hasVersionFloors);
  }
}

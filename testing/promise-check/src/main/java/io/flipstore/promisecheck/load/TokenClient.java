package io.flipstore.promisecheck.load;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.promisecheck.cluster.Configuration;
import io.flipstore.promisecheck.history.Content;
import java.nio.file.Path;
import java.util.Optional;

/** A Java client with a bearer token of its own. Its lookups are not recorded. */
public final class TokenClient implements AutoCloseable {
  private final FlipstoreClient client;

  private TokenClient(FlipstoreClient client) {
    this.client = client;
  }

  /** Returns empty if the servers refuse the token or cannot be reached. */
  public static Optional<TokenClient> tryConnect(Configuration configuration, Path tokenFile) {
    try {
      return Optional.of(
          new TokenClient(
              FlipstoreClient.builder()
                  .configFile(configuration.getAdminFile())
                  .tokenFile(tokenFile)
                  .zone("a")
                  .timeout(Configuration.LOOKUP_TIMEOUT)
                  .build()));
    } catch (FlipstoreException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a lookup in {@link Content#TABLE} gets an answer. */
  public boolean tryLookUp(String key) {
    try {
      client.get(Content.TABLE, key);
      return true;
    } catch (FlipstoreException _) {
      return false;
    }
  }

  public long getCacheHitCount() {
    return client.getMetrics().cacheHitCount();
  }

  @Override
  public void close() {
    client.close();
  }
}

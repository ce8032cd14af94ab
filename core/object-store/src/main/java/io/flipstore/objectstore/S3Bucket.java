package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Maps relative keys to servers and full keys. All servers share one client and connection pool.
 */
final class S3Bucket implements AutoCloseable {
  // Part of the stored layout: another seed would look for existing objects on the wrong servers.
  private static final KeyHasher ENDPOINT_HASHER = new KeyHasher(0);

  private final String name;
  private final String prefix;
  private final List<String> endpoints;
  private final S3Client client;

  S3Bucket(BlobStoreSettings settings) throws IOException {
    if (settings.bucket().isEmpty()) {
      throw new IllegalArgumentException("blob_store.bucket is not set");
    }
    for (String endpoint : settings.endpoints()) {
      if (!endpoint.matches("https?://[^/\\s]+\\S*")) {
        throw new IllegalArgumentException(
            "Invalid blob_store.endpoints entry '"
                + endpoint
                + "': expected an http:// or https:// URL");
      }
    }
    String trimmedPrefix = settings.prefix().replaceAll("^/+|/+$", "");
    name = settings.bucket();
    prefix = trimmedPrefix.isEmpty() ? "" : trimmedPrefix + "/";
    endpoints = settings.endpoints();
    client = S3ClientFactory.createClient(settings);
  }

  S3Location locateObject(String key) {
    if (endpoints.isEmpty()) {
      return createLocation(null, key);
    }
    long hash = ENDPOINT_HASHER.hashKey((prefix + key).getBytes(UTF_8));
    return createLocation(endpoints.get(KeyHasher.getPartition(hash, endpoints.size())), key);
  }

  /** Returns the location of {@code keyPrefix} on every server. */
  List<S3Location> locatePrefix(String keyPrefix) {
    return endpoints.isEmpty()
        ? List.of(createLocation(null, keyPrefix))
        : endpoints.stream()
            .distinct()
            .map(endpoint -> createLocation(endpoint, keyPrefix))
            .toList();
  }

  String getRelativeKey(String fullKey) {
    return fullKey.substring(prefix.length());
  }

  private S3Location createLocation(@Nullable String endpoint, String key) {
    return new S3Location(client, endpoint, name, prefix + key);
  }

  @Override
  public void close() {
    client.close();
  }
}

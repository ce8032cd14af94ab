package io.flipstore.objectstore;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code blob_store} configuration section.
 *
 * @param prefix prepended, with a slash, to every object key; may be empty
 * @param region null selects the AWS default region chain, or us-east-1 if there are endpoints
 * @param endpoints URLs of S3 servers; empty selects AWS. With several, each object is stored on
 *     one of them, so every process must list them in the same order
 * @param accessKey null selects the AWS default credentials chain
 * @param caFile PEM certificates to trust for HTTPS; null selects the JVM's trust store
 */
public record BlobStoreSettings(
    String bucket,
    String prefix,
    @Nullable String region,
    List<String> endpoints,
    @Nullable String accessKey,
    @Nullable String secretKey,
    @Nullable Path caFile) {
  public static final String SECTION = "blob_store";
  public static final BlobStoreSettings DEFAULTS =
      new BlobStoreSettings("", "", null, List.of(), null, null, null);

  public BlobStoreSettings {
    endpoints = List.copyOf(endpoints);
    if ((accessKey == null) != (secretKey == null)) {
      throw new IllegalArgumentException(
          "blob_store.access_key and blob_store.secret_key must be set together");
    }
  }

  /**
   * Returns settings for the root of {@code otherBucket}, with the same servers and credentials.
   */
  public BlobStoreSettings withBucketRoot(String otherBucket) {
    return new BlobStoreSettings(otherBucket, "", region, endpoints, accessKey, secretKey, caFile);
  }

  /** Returns settings for each server alone. */
  public List<BlobStoreSettings> splitByEndpoint() {
    return endpoints.isEmpty()
        ? List.of(this)
        : endpoints.stream()
            .distinct()
            .map(endpoint ->
                new BlobStoreSettings(
                    bucket, prefix, region, List.of(endpoint), accessKey, secretKey, caFile))
            .toList();
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix + (endpoints.isEmpty() ? "" : " at " + endpoints);
  }
}

package io.flipstore.coordinator.bucket;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;

/** Finds out which coordinators can reach the bucket. Thread-safe. */
public record BucketAccess(BlobStore store, ServiceClient client) {
  public static final String PATH = "/v1/member/bucket-access";

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

  /** The response of {@link #PATH}. */
  public record Report(boolean isReadable) {}

  public Report createReport() {
    return new Report(BucketProbe.canReadBucket(store));
  }

  public boolean isReadableByPeer(String address) {
    try {
      return client.getJson(address, PATH, Report.class, PEER_TIMEOUT).isReadable();
    } catch (IOException | HttpException e) {
      return false;
    }
  }
}

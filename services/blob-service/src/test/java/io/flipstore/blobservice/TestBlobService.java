package io.flipstore.blobservice;

import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.NodeContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** A real blob service inside the test's JVM. */
final class TestBlobService implements Closeable {
  private final NodeContext context;
  private final BlobService service;

  TestBlobService(Path dataDirectory, PathSyncer syncer, String... overrides) throws IOException {
    Configuration configuration =
        Configuration.createEmpty()
            .withOverrides(
                List.of(
                    "blob_store.bucket=bucket",
                    "blob_store.access_key=access",
                    "blob_store.secret_key=test-secret"))
            .withOverrides(List.of(overrides));
    context = new NodeContext("blob-service", dataDirectory, configuration, false);
    service =
        new BlobService(
            context, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), syncer);
  }

  static BlobStoreSettings createSettings(String prefix, List<String> endpoints) {
    return new BlobStoreSettings(
        "bucket", prefix, "us-east-1", endpoints, "access", "test-secret", null);
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + service.getPort();
  }

  @Override
  public void close() throws IOException {
    service.close();
    context.close();
  }
}

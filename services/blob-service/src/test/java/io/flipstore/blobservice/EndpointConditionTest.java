package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.ConditionalWriteIgnoredException;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndpointConditionTest {
  @TempDir private Path directory;

  @Test
  void everyClaimFailsIfOneEndpointIgnoresTheCondition() throws IOException {
    HttpServer ignoring = startIgnoringServer();
    String ignoringEndpoint = "http://127.0.0.1:" + ignoring.getAddress().getPort();
    try (TestBlobService service = new TestBlobService(directory, _ -> {});
        BlobStore store = openStore(service.getEndpoint(), ignoringEndpoint)) {
      for (int id = 1; id <= 8; id++) {
        Manifest manifest = createManifest(id);
        assertThatThrownBy(() -> new BuildRepository(store).bindBuildId(manifest))
            .isInstanceOf(ConditionalWriteIgnoredException.class);
      }
    } finally {
      ignoring.stop(0);
    }
  }

  @Test
  void claimLeavesNoProbeObject() throws IOException {
    try (TestBlobService first = new TestBlobService(directory.resolve("first"), _ -> {});
        TestBlobService second = new TestBlobService(directory.resolve("second"), _ -> {});
        BlobStore store = openStore(first.getEndpoint(), second.getEndpoint())) {
      assertThat(new BuildRepository(store).bindBuildId(createManifest(1))).isTrue();
      assertThat(store.list("")).hasSize(1);
    }
  }

  @Test
  void endpointIndexIdentifiesTheServiceThatStoresTheKey() throws IOException {
    try (TestBlobService first = new TestBlobService(directory.resolve("0"), _ -> {});
        TestBlobService second = new TestBlobService(directory.resolve("1"), _ -> {});
        BlobStore store = openStore(first.getEndpoint(), second.getEndpoint())) {
      for (String key : List.of("key", store.createKeysOnOtherEndpoints("key").getFirst())) {
        store.put(key, new byte[1]);
        assertThat(directory.resolve(store.getEndpointIndex(key) + "/buckets/bucket", key))
            .exists();
      }
    }
  }

  private static BlobStore openStore(String... endpoints) throws IOException {
    return BlobStore.open(TestBlobService.createSettings("", List.of(endpoints)));
  }

  /** Starts a server that accepts every write and has no object. */
  private static HttpServer startIgnoringServer() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("GET")) {
              byte[] body =
                  "<Error><Code>NoSuchKey</Code></Error>".getBytes(StandardCharsets.UTF_8);
              exchange.sendResponseHeaders(404, body.length);
              exchange.getResponseBody().write(body);
            } else {
              exchange.sendResponseHeaders(200, -1);
            }
          }
        });
    server.start();
    return server;
  }

  private static Manifest createManifest(long id) {
    var partition = new PartitionInfo(4096, 1, 1, 0, Sha256.hashBytes(new byte[4096]), 0L, 0);
    return new Manifest(
        Manifest.FORMAT_VERSION,
        "table",
        new BuildId(id),
        0,
        Instant.EPOCH,
        "key",
        List.of("value"),
        List.of(partition));
  }
}

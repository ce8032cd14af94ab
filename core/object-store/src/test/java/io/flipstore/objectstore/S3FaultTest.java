package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Tests the client against scripted replies that the S3 API reference documents. */
class S3FaultTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final String UPLOAD_STARTED =
      "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>";

  private final Queue<HttpHandler> replies = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
  private HttpServer server;
  private S3Bucket bucket;
  private BlobStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
          connections.add(exchange.getRemoteAddress());
          replies.remove().handle(exchange);
        });
    server.start();
    bucket = new S3Bucket(createSettings("http://127.0.0.1:" + server.getAddress().getPort()));
    store = new S3BlobStore(bucket);
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
    assertThat(replies).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "503, SlowDown",
    "500, InternalError",
    "400, RequestTimeout",
    "400, ExpiredToken",
    "409, ConditionalRequestConflict"
  })
  void retriesTransientError(int status, String code) throws IOException {
    addError(status, code);
    addReply(200, "");
    assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
  }

  @Test
  void fileIsSignedThroughItsChecksumHeaderAlone(@TempDir Path directory) throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[1000]);
    Sha256 sha256 = Sha256.hashFile(file);
    Headers headers = new Headers();
    replies.add(exchange -> {
      headers.putAll(exchange.getRequestHeaders());
      exchange.getResponseHeaders().set("x-amz-checksum-sha256", S3Location.encodeChecksum(sha256));
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    });

    store.putFile("key", file, sha256);

    assertThat(headers.getFirst("x-amz-content-sha256")).isEqualTo("UNSIGNED-PAYLOAD");
    assertThat(headers.getFirst("Content-Length")).isEqualTo("1000");
    assertThat(headers.getFirst("Authorization")).contains("x-amz-checksum-sha256");
  }

  @Test
  void requestAfterFileUploadHasSignedBody(@TempDir Path directory) throws IOException {
    addChecksumReply(new byte[1]);
    store.putFile("key", Files.write(directory.resolve("file"), new byte[1]));
    Headers headers = new Headers();
    replies.add(exchange -> {
      headers.putAll(exchange.getRequestHeaders());
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    });

    store.deleteAll(List.of("key"));

    assertThat(headers.getFirst("x-amz-content-sha256"))
        .isEqualTo(Sha256.hashBytes(requestBodies.get(1).getBytes(UTF_8)).toString());
  }

  @Test
  void throttledHeadOutlastsTheAttemptsOfOtherErrors() throws IOException {
    IntStream.range(0, RetryPolicy.MIN_ATTEMPT_COUNT).forEach(attempt -> addReply(503, ""));
    addChecksumReply(new byte[1]);

    assertThat(store.getStoredSha256("key")).contains(Sha256.hashBytes(new byte[1]));
  }

  @Test
  void reportsTheErrorOfAWaitingRequest() throws IOException {
    replies.add(
        new HttpHandler() {
          @Override
          public void handle(HttpExchange exchange) throws IOException {
            boolean isReported = store.findRetriedError().equals(Optional.of("status 503"));
            if (!isReported) {
              replies.add(this);
              LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
            exchange.sendResponseHeaders(isReported ? 204 : 503, -1);
            exchange.close();
          }
        });

    store.delete("key");

    assertThat(store.findRetriedError()).isEmpty();
  }

  @Test
  void eachAttemptTakesTheCurrentCredentials() throws IOException {
    List<String> tokens = new CopyOnWriteArrayList<>();
    for (int status : List.of(503, 204)) {
      replies.add(exchange -> {
        tokens.add(exchange.getRequestHeaders().getFirst("x-amz-security-token"));
        exchange.sendResponseHeaders(status, -1);
        exchange.close();
      });
    }
    S3Location location = bucket.locateObject("key");
    AwsCredentialsProvider provider =
        () -> AwsSessionCredentials.create("access", "secret", "token" + tokens.size());
    var overrides = location.createOverrides().toBuilder().credentialsProvider(provider).build();

    location.sendRequest(
        "delete",
        client ->
            client.deleteObject(
                request -> request.bucket("bucket").key("key").overrideConfiguration(overrides)));

    assertThat(tokens).containsExactly("token0", "token1");
  }

  @Test
  void listingRetriesOnlyItsFailedPage() throws IOException {
    addReply(
        200,
        "<ListBucketResult><Contents><Key>a</Key><Size>1</Size></Contents><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>");
    addError(503, "SlowDown");
    addReply(
        200,
        "<ListBucketResult><Contents><Key>b</Key><Size>1</Size></Contents></ListBucketResult>");

    assertThat(store.list("")).extracting(BlobInfo::key).containsExactly("a", "b");
    assertThat(requests.get(2)).contains("continuation-token=next");
  }

  @Test
  void readBackOfExistingFileResumesAndOutlastsAnOutage(@TempDir Path directory)
      throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[10]);
    addError(412, "PreconditionFailed");
    replies.add(exchange -> startRange(exchange, 4).close());
    IntStream.range(0, RetryPolicy.MIN_ATTEMPT_COUNT)
        .forEach(attempt -> addError(500, "InternalError"));
    replies.add(exchange -> {
      exchange.getResponseHeaders().set("Content-Range", "bytes 4-9/10");
      exchange.sendResponseHeaders(206, 6);
      exchange.getResponseBody().write(new byte[6]);
      exchange.close();
    });

    try (FileHandle handle = FileHandle.open(file)) {
      assertThat(new BuildRepository(store).createFile("key", handle, Sha256.hashFile(file)))
          .isTrue();
    }
  }

  @Test
  void abortsUploadsThatOnlyAListingWithoutPrefixReturns() throws IOException {
    addReply(200, "<ListMultipartUploadsResult/>");
    replies.add(exchange -> {
      String prefix = requests.get(0).replaceFirst(".*prefix=([^&]*).*", "$1").replace("%2F", "/");
      byte[] body =
          ("<ListMultipartUploadsResult><Upload><Key>other/0</Key><UploadId>other</UploadId></Upload>"
                  + "<Upload><Key>"
                  + prefix
                  + "0</Key><UploadId>own</UploadId></Upload></ListMultipartUploadsResult>")
              .getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    addReply(200, "");

    store.abortUploads("build/");

    assertThat(requests).hasSize(3).last().asString().startsWith("DELETE").contains("uploadId=own");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void receiveBufferBoundsTheUnreadBytesOfDownload() throws IOException {
    int bufferBytes = 128 << 10;
    int sizeBytes = 16 << 20;
    replies.add(exchange -> {
      exchange
          .getResponseHeaders()
          .add("Content-Range", "bytes 0-%d/%d".formatted(sizeBytes - 1, sizeBytes));
      exchange.sendResponseHeaders(206, sizeBytes);
      exchange.getResponseBody().write(new byte[sizeBytes]);
      exchange.close();
    });
    try (BlobStore bounded = store.openWithReceiveBuffer(bufferBytes);
        BlobDownload download = bounded.openRange("key", 0, sizeBytes, LONG_TIMEOUT)) {
      while (download.readNBytes(sizeBytes / 8).length > 0) {
        assertThat(readReceiveQueueBytes()).isLessThanOrEqualTo(3 * bufferBytes);
      }
    }
  }

  private int readReceiveQueueBytes() throws IOException {
    String portSuffix = ":%04X".formatted(server.getAddress().getPort());
    List<String> rows = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
    if (Files.exists(Path.of("/proc/net/tcp6"))) {
      rows.addAll(Files.readAllLines(Path.of("/proc/net/tcp6")));
    }
    return rows.stream()
        .map(row -> row.strip().split(" +", -1))
        .filter(columns -> columns[2].endsWith(portSuffix))
        .mapToInt(columns -> Integer.parseInt(columns[4].substring(9), 16))
        .max()
        .orElseThrow();
  }

  @Test
  void doesNotRetryFinalReplies() throws IOException {
    addError(412, "PreconditionFailed");
    addError(403, "AccessDenied");
    assertThat(store.putIfAbsent("key", new byte[1])).isFalse();
    assertThatThrownBy(() -> store.get("key")).hasMessageContainingAll("s3://bucket/key", "403");
    assertThat(requests).hasSize(2);
    assertThat(connections).as("no reuse after a conditional write").hasSize(2);
  }

  @Test
  void manifestUploadOutlastsTheAttemptsOfOtherRequests() throws IOException {
    IntStream.range(0, RetryPolicy.MIN_ATTEMPT_COUNT)
        .forEach(attempt -> addError(502, "BadGateway"));
    addReply(200, "");

    new BuildRepository(store).writeManifest(BuildRepositoryTest.MANIFEST);

    assertThat(requests).hasSize(RetryPolicy.MIN_ATTEMPT_COUNT + 1);
  }

  @Test
  void smallFileUploadOutlastsTheAttemptsOfOtherRequests(@TempDir Path directory)
      throws IOException {
    IntStream.range(0, RetryPolicy.MIN_ATTEMPT_COUNT)
        .forEach(attempt -> addError(500, "InternalError"));
    addChecksumReply(new byte[1]);

    store.putFile("key", Files.write(directory.resolve("file"), new byte[1]));

    assertThat(requests).hasSize(RetryPolicy.MIN_ATTEMPT_COUNT + 1);
  }

  @Test
  void readsUploadBackUnlessTheStoreConfirmsItsChecksum(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "intact");
    Sha256 sha256 = Sha256.hashFile(file);
    List.of("", "intact", "", "damaged", "", "damaged").forEach(body -> addReply(200, body));

    store.putFile("key", file, sha256);

    assertThatThrownBy(() -> store.putFile("key", file, sha256))
        .hasMessageContainingAll("s3://bucket/key", "SHA-256");
    try (FileHandle handle = FileHandle.open(file)) {
      assertThatThrownBy(() -> store.putFileIfAbsent("key", handle, sha256))
          .hasMessageContainingAll("s3://bucket/key", "SHA-256");
    }
  }

  @Test
  void listsAndDeletesNoncurrentVersions() throws IOException {
    addReply(
        200,
        """
        <ListVersionsResult>
          <Version><Key>a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest></Version>
          <DeleteMarker><Key>b</Key><VersionId>4</VersionId><IsLatest>true</IsLatest></DeleteMarker>
          <Version><Key>b</Key><VersionId>3</VersionId><IsLatest>false</IsLatest></Version>
        </ListVersionsResult>
        """);
    addReply(200, "<DeleteResult/>");

    List<BlobVersion> versions = store.listNoncurrentVersions("");
    store.deleteVersions(versions.subList(0, 1));

    assertThat(versions)
        .containsExactly(new BlobVersion("b", "3", false), new BlobVersion("b", "4", true));
    assertThat(requests).endsWith("POST /bucket?delete");
    assertThat(requestBodies.get(1))
        .contains("<Object><Key>b</Key><VersionId>3</VersionId></Object>");
  }

  @Test
  void deletesInBatchesAndRetriesOnlyTheFailedKeys() throws IOException {
    addReply(200, "<DeleteResult><Error><Key>7</Key><Code>SlowDown</Code></Error></DeleteResult>");
    addReply(200, "<DeleteResult/>");
    addReply(200, "<DeleteResult/>");

    store.deleteAll(IntStream.range(0, 1_002).mapToObj(Integer::toString).toList());

    assertThat(requestBodies)
        .map(body -> body.split("<Key>", -1).length - 1)
        .containsExactly(1_000, 1, 2);
    assertThat(requestBodies.get(1)).contains("<Key>7</Key>");
  }

  @Test
  void reportsKeyThatABatchMayNotDelete() {
    addReply(
        200,
        "<DeleteResult><Error><Key>locked</Key><Code>AccessDenied</Code></Error></DeleteResult>");

    assertThatThrownBy(() -> store.deleteAll(List.of("a", "locked")))
        .isInstanceOf(BlobAccessDeniedException.class)
        .hasMessageContaining("locked: AccessDenied");
  }

  @Test
  void onlyStoreWithoutVersioningMayRefuseToListVersions() throws IOException {
    addError(501, "NotImplemented");
    addError(403, "AccessDenied");

    assertThat(store.listNoncurrentVersions("")).isEmpty();
    assertThatThrownBy(() -> store.listNoncurrentVersions(""))
        .isInstanceOf(BlobAccessDeniedException.class);
  }

  @Test
  void refusesOversizedObjectWithoutReadingItsEnd() {
    replies.add(exchange -> {
      exchange.sendResponseHeaders(200, 400_000_000);
      exchange.getResponseBody().write(new byte[BlobStore.MAX_RECORD_BYTES + 1]);
      exchange.getResponseBody().flush();
    });

    assertThatThrownBy(() -> store.get("key"))
        .hasMessage("Object key exceeds the size limit of 1048576 bytes");
  }

  @Test
  void retriesTruncatedReadOfWholeObject() throws IOException {
    replies.add(exchange -> startRange(exchange, 4).close());
    addReply(200, "complete");

    assertThat(store.get("key").orElseThrow()).asString(UTF_8).isEqualTo("complete");
  }

  @Test
  void failsAfterLastAttempt() {
    IntStream.range(0, RetryPolicy.MIN_ATTEMPT_COUNT)
        .forEach(attempt -> addError(500, "InternalError"));
    assertThatThrownBy(() -> store.get("key"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("500");
  }

  @Test
  void followsContinuationTokenOfEmptyPage() throws IOException {
    addReply(
        200,
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>");
    addReply(
        200,
        "<ListBucketResult><Contents><Key>a</Key><Size>1</Size></Contents></ListBucketResult>");
    assertThat(store.list("")).extracting(BlobInfo::key).containsExactly("a");
    assertThat(requests.get(1)).contains("continuation-token=next");
  }

  @Test
  void retriesCompletionWhoseStatus200HasErrorBody() throws IOException {
    List.of(UPLOAD_STARTED, "", "").forEach(body -> addReply(200, body));
    addError(200, "InternalError");
    addReply(200, "<CompleteMultipartUploadResult/>");
    try (BlobUpload upload = new S3Upload(bucket.locateObject("key"), 4, 2)) {
      upload.write(new byte[8]);
      upload.complete();
    }
    assertThat(requests).endsWith("POST /bucket/key?uploadId=u", "POST /bucket/key?uploadId=u");
  }

  @Test
  void abortsUploadAtPartLimit() throws IOException {
    List.of(UPLOAD_STARTED, "", "", "").forEach(body -> addReply(200, body));
    try (BlobUpload upload = new S3Upload(bucket.locateObject("key"), 4, 2)) {
      upload.write(new byte[9]);
      assertThatThrownBy(upload::complete).hasMessageContaining("limit of 8 bytes");
    }
    assertThat(requests).endsWith("DELETE /bucket/key?uploadId=u");
  }

  @Test
  void refusesReplyThatIgnoresRange() {
    addReply(200, "whole object");
    assertThatThrownBy(() -> store.openRange("key", 5, 2, LONG_TIMEOUT))
        .hasMessageContaining("requested bytes=5-6");
  }

  @Test
  void reusesConnectionOfCompleteDownload() throws IOException {
    for (int count = 0; count < 3; count++) {
      replies.add(exchange -> startRange(exchange, 10).close());
      try (BlobDownload download = store.openRange("key", 0, 10, LONG_TIMEOUT)) {
        assertThat(download.readNBytes(10)).hasSize(10);
      }
    }
    assertThat(connections).hasSize(1);
  }

  @Test
  void truncatedDownloadIsError() throws IOException {
    replies.add(exchange -> startRange(exchange, 4).close());
    try (BlobDownload download = store.openRange("key", 0, 10, LONG_TIMEOUT)) {
      assertThatThrownBy(download::readAllBytes)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("s3://bucket/key");
    }
  }

  @Test
  void followsRedirectToTheRegionOfTheBucket() throws IOException {
    List<String> signatures = new CopyOnWriteArrayList<>();
    replies.add(exchange -> {
      exchange.getResponseHeaders().set("x-amz-bucket-region", "eu-west-1");
      exchange.sendResponseHeaders(301, -1);
      exchange.close();
    });
    replies.add(exchange -> {
      signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
      startRange(exchange, 10).close();
    });

    try (BlobDownload download = store.openRange("key", 0, 10, LONG_TIMEOUT)) {
      assertThat(download.readAllBytes()).hasSize(10);
    }
    assertThat(signatures).singleElement().asString().contains("/eu-west-1/s3/");
  }

  @Test
  void stalledHeadersAndStalledBodyTimeOut() throws IOException {
    addReply(200, "");
    store.delete("load-classes-before-timeouts-apply");
    replies.add(exchange -> {});
    assertThatThrownBy(() -> store.openRange("key", 0, 10, SHORT_TIMEOUT))
        .isInstanceOf(IOException.class);
    replies.add(exchange -> startRange(exchange, 4));
    try (BlobDownload download = store.openRange("key", 0, 10, SHORT_TIMEOUT)) {
      assertThatThrownBy(download::readAllBytes).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closeOnAnotherThreadEndsBlockedRead() throws IOException {
    replies.add(exchange -> startRange(exchange, 4));
    BlobDownload download = store.openRange("key", 0, 10, LONG_TIMEOUT);
    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(download::close);
    assertThatThrownBy(download::readAllBytes).isInstanceOf(IOException.class);
  }

  private static BlobStoreSettings createSettings(String endpoint) {
    return new BlobStoreSettings(
        "bucket", "", "us-east-1", List.of(endpoint), "access", "secret", null);
  }

  private static HttpExchange startRange(HttpExchange exchange, int sentBytes) throws IOException {
    exchange.getResponseHeaders().set("Content-Range", "bytes 0-9/10");
    exchange.sendResponseHeaders(206, 10);
    exchange.getResponseBody().write(new byte[sentBytes]);
    exchange.getResponseBody().flush();
    return exchange;
  }

  private void addChecksumReply(byte[] content) {
    replies.add(exchange -> {
      exchange
          .getResponseHeaders()
          .set("x-amz-checksum-sha256", S3Location.encodeChecksum(Sha256.hashBytes(content)));
      exchange.sendResponseHeaders(200, -1);
      exchange.close();
    });
  }

  private void addError(int status, String code) {
    addReply(status, "<Error><Code>" + code + "</Code><Message>Scripted</Message></Error>");
  }

  private void addReply(int status, String body) {
    replies.add(exchange -> {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    });
  }
}

package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnonymousAccessTest {
  @Test
  void refusesUnsignedRequestsWhateverTheFilePermissions(@TempDir Path directory) throws Exception {
    Path bucket = Files.createDirectories(directory.resolve("buckets/bucket"));
    for (Path path : List.of(bucket, Files.writeString(bucket.resolve("object"), "content"))) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwxrwx"));
    }
    try (TestBlobService service = new TestBlobService(directory, _ -> {});
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String method : List.of("GET", "HEAD", "PUT", "DELETE")) {
        for (String path : List.of("/bucket", "/bucket/object", "/bucket/missing")) {
          HttpRequest request =
              HttpRequest.newBuilder(URI.create(service.getEndpoint() + path))
                  .method(method, HttpRequest.BodyPublishers.noBody())
                  .build();
          assertThat(client.send(request, BodyHandlers.discarding()).statusCode())
              .as("%s %s", method, path)
              .isEqualTo(403);
        }
      }
    }
  }
}

package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resolves the credentials of an SSO profile from a mock, in a JVM with its own environment. */
class SsoProfileTest {
  @TempDir Path home;

  /** Deletes an object at the endpoint {@code arguments[0]}, with the default credentials chain. */
  public static void main(String[] arguments) throws IOException {
    try (BlobStore store =
        BlobStore.open(
            new BlobStoreSettings(
                "bucket", "", "us-east-1", List.of(arguments[0]), null, null, null))) {
      store.delete("key");
    }
  }

  @Test
  void signsRequestsWithTheCredentialsOfAnSsoSession() throws Exception {
    List<String> authorizations = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/federation/credentials",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(
                  """
                  {"roleCredentials": {"accessKeyId": "SSOKEY", "secretAccessKey": "secret", "sessionToken": "token", "expiration": 4102444800000}}
                  """
                      .getBytes(UTF_8));
          exchange.close();
        });
    server.createContext(
        "/bucket",
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try {
      Process client = startClient("http://127.0.0.1:" + server.getAddress().getPort());
      String output = new String(client.getInputStream().readAllBytes(), UTF_8);

      assertThat(client.waitFor()).as(output).isZero();
      assertThat(authorizations).singleElement().asString().contains("Credential=SSOKEY/");
    } finally {
      server.stop(0);
    }
  }

  private Process startClient(String endpoint) throws Exception {
    Path cache = Files.createDirectories(home.resolve(".aws/sso/cache"));
    String sessionDigest =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("work".getBytes(UTF_8)));
    Files.writeString(
        cache.resolve(sessionDigest + ".json"),
        "{\"accessToken\": \"token\", \"expiresAt\": \"2100-01-01T00:00:00Z\"}");
    Files.writeString(
        home.resolve(".aws/config"),
        """
        [default]
        sso_session = work
        sso_account_id = 111122223333
        sso_role_name = builder

        [sso-session work]
        sso_region = us-east-1
        sso_start_url = %s
        """
            .formatted(endpoint));
    // With an empty hosts file no name resolves, so the client can reach only the mock.
    Path hostsFile = Files.createFile(home.resolve("hosts"));
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djdk.net.hosts.file=" + hostsFile,
            "-cp",
            System.getProperty("java.class.path"),
            SsoProfileTest.class.getName(),
            endpoint);
    builder.environment().clear();
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                home.toString(),
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    return builder.redirectErrorStream(true).start();
  }
}

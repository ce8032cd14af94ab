package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.cli.Main;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.HttpService;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** Runs a command against the routes that a test adds to {@link #leader}. */
abstract class MockLeaderFixture {
  @AutoClose private final TokenStore tokens = TokenStore.open(Configuration.createEmpty());

  @AutoClose
  final HttpService leader =
      new HttpService(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, tokens);

  final StringWriter stderr = new StringWriter();
  @TempDir private Path directory;

  MockLeaderFixture() throws IOException {}

  int runCommand(String command) throws IOException {
    leader.addRoute(
        "GET",
        CoordinatorApi.COORDINATOR_PATH,
        exchange -> exchange.sendJson(200, Map.of("role", CoordinatorRole.LEADER)));
    leader.start();
    Path configFile =
        Files.writeString(
            directory.resolve("client.yaml"),
            "coordinators: [{id: leader, address: '127.0.0.1:%d'}]\n"
                .formatted(leader.getAddress().getPort()));
    String[] arguments = (command + " --config=" + configFile).split(" ", -1);
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(stderr))
        .execute(arguments);
  }
}

package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestCluster;
import io.flipstore.integration.support.TestPaths;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Users copy the examples, so those must keep unusual keys intact and survive a failure. */
class ExampleRobustnessTest {
  private static final Path EXAMPLES = TestPaths.PROJECT_DIRECTORY.resolve("examples");

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(options -> options.gatewaysEnabled(true).addOverrides("client.timeout=30s"));

  private static String gatewayAddress;

  @BeforeAll
  static void pushTables() throws Exception {
    CLUSTER.pushTable("cookies", Map.of("dot", ".", "..", "17", "m\uFFFDller", "17"));
    CLUSTER.pushTable("segments", Map.of(".", "rowing", "17", "cycling"));
    gatewayAddress = CLUSTER.getLocalCluster().getNode("gateway-a").getHttpAddress();
  }

  @ParameterizedTest
  @CsvSource({"dot,rowing", "..,cycling", "other,(absent)"})
  void nodeChainPassesKeysUnchanged(String cookie, String expectedSegments) throws Exception {
    CommandResult result =
        Commands.runProgram(
            TestPaths.requireProgram("node"),
            EXAMPLES.resolve("node/identity-chain.js"),
            "http://" + gatewayAddress,
            cookie);

    assertThat(result.assertSuccess().stdout())
        .isEqualTo("version 1: " + cookie + " = " + expectedSegments + "\n");
  }

  @Test
  void nodeRefusesAnArgumentThatIsNotUtf8() throws Exception {
    CommandResult result =
        Commands.runProgram(
            "bash",
            "-c",
            "exec \"$@\" $'m\\xFCller'",
            "bash",
            TestPaths.requireProgram("node"),
            EXAMPLES.resolve("node/identity-chain.js"),
            "http://" + gatewayAddress);

    assertThat(result.assertExitCode(1).stderr()).contains("not valid UTF-8");
  }

  @Test
  void pythonReconnectsAfterARefusedConnection() throws Exception {
    String script =
        """
        import socket, sys
        from http.client import HTTPConnection
        sys.path.insert(0, sys.argv[1])
        from gateway import GatewayError, fetch_key

        connection = HTTPConnection(sys.argv[2], timeout=30)
        gateway_port = connection.port
        with socket.socket() as refusing:
            refusing.bind((connection.host, 0))
            connection.port = refusing.getsockname()[1]
            try:
                fetch_key(connection, "segments", b"17")
            except GatewayError:
                print("failed")
        connection.port = gateway_port
        print(fetch_key(connection, "segments", b"17").format_value())
        """;

    CommandResult result =
        Commands.runProgram(
            TestPaths.requireProgram("python3"),
            "-B",
            "-c",
            script,
            EXAMPLES.resolve("python"),
            gatewayAddress);

    assertThat(result.assertSuccess().stdout()).isEqualTo("failed\ncycling\n");
  }
}

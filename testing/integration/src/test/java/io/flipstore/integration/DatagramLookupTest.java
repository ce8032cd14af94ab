package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.integration.support.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's datagrams against real servers with TLS. */
class DatagramLookupTest {
  private static final String TABLE = "lengths";
  private static final String REQUESTS_METRIC = "flipstore_server_datagrams_received_total";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Map<String, String> ROWS = new HashMap<>();

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(options -> options.tlsEnabled(true));

  /** The lengths of keys and values surround the limits of a datagram and of an inline record. */
  @BeforeAll
  static void pushTable() throws Exception {
    Random random = new Random(1);
    for (int length = 950; length < 1250; length++) {
      ROWS.put("value-" + length, createText(random, length));
      ROWS.put(createText(random, length), "key-" + length);
    }
    for (int length : new int[] {0, 20_000, 200_000}) {
      ROWS.put("value-" + length, createText(random, length));
    }
    for (int index = 0; index < 5000; index++) {
      ROWS.put("short-" + index, createText(random, 1 + index % 100));
    }
    CLUSTER.pushTable(TABLE, ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "udp", "tcp"})
  void returnsKeysAndValuesOfEveryLength(String transport) {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").transport(transport).build()) {
      int expectedCount = transport.equals("tcp") ? 0 : 2;
      await()
          .atMost(TIMEOUT)
          .until(() -> client.getMetrics().datagramServerCount() == expectedCount);
      List<String> keys = List.copyOf(ROWS.keySet());

      List<LookupResult> results = client.getAll(TABLE, keys);

      for (int index = 0; index < keys.size(); index++) {
        String key = keys.get(index);
        assertThat(results.get(index).value()).asString(UTF_8).isEqualTo(ROWS.get(key));
        assertThat(client.get(TABLE, key).value()).asString(UTF_8).isEqualTo(ROWS.get(key));
      }
      assertThat(client.get(TABLE, "absent").isPresent()).isFalse();
    }
  }

  @Test
  void sendsDatagramsByDefault() throws Exception {
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      await().atMost(TIMEOUT).until(() -> client.getMetrics().datagramServerCount() == 2);
      double previousCount = countRequests();

      for (int index = 0; index < 500; index++) {
        assertThat(client.get(TABLE, "short-" + index).isPresent()).isTrue();
      }

      assertThat(countRequests() - previousCount).isGreaterThanOrEqualTo(500);
    }
  }

  private static double countRequests() throws Exception {
    return CLUSTER.fetchMetric("server-a-0", REQUESTS_METRIC)
        + CLUSTER.fetchMetric("server-a-1", REQUESTS_METRIC);
  }

  private static String createText(Random random, int length) {
    return random
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }
}

package io.flipstore.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Configuration;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.LookupSettings;
import io.flipstore.server.lookup.LookupTransport;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatagramCheckTest {
  @ParameterizedTest
  @CsvSource({
    "true, true, true, ok +udp +Datagrams are answered",
    "false, true, true, warning +udp +No datagram was answered",
    "true, false, true, warning +udp +No ticket",
    "true, true, false, warning +udp +No ticket"
  })
  void reportsWhetherAServerAnswersDatagrams(
      boolean bindsUdp, boolean hasKey, boolean issuesTickets, String expectedPattern)
      throws IOException {
    TicketKey key = TicketKey.generateKey(new SecureRandom());
    TicketKeys keys = hasKey ? new TicketKeys(key, List.of(key)) : TicketKeys.NONE;
    try (LookupServer server =
        new LookupServer(
            new LookupSettings(1, LookupTransport.NIO, false, new ByteSize(0), 0, bindsUdp),
            new LookupEndpoint(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new HelloReply("cluster", "server", issuesTickets),
                null,
                ReadAuthorizer.ALLOW_ALL,
                () -> keys),
            new RoutingLog(),
            (partition, failure) -> {})) {
      Configuration configuration =
          Configuration.createEmpty()
              .withSetting("bootstrap", List.of("127.0.0.1:" + server.listen().getPort()));
      Findings findings = new Findings();

      findings.runCheck("udp", _ -> ClusterChecks.checkDatagrams(configuration, findings));

      assertThat(findings.formatReport()).containsPattern(expectedPattern);
    }
  }
}

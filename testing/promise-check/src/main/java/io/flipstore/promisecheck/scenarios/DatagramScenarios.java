package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.THIRD;

import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.Operator;
import io.flipstore.promisecheck.cluster.Packet;
import io.flipstore.promisecheck.cluster.PacketRelay;
import io.flipstore.promisecheck.load.Load;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Faults of UDP alone. Lookups may fail only between its complete loss and the fallback to TCP. */
record DatagramScenarios(Cluster cluster, Operator operator, Load load) {
  // The layout of datagrams, as in docs/internals/protocol.md.
  private static final int TICKET_KEY_ID_OFFSET = 1 + Long.BYTES;
  private static final byte HINT_TYPE = (byte) 0xF3;
  private static final int TAG_BYTES = 16;
  private static final int HINT_BYTES = 1 + Long.BYTES + TAG_BYTES;

  /** The client of the bulk batch starts while UDP is blocked. */
  @Scenario(hasTls = true)
  void blockDatagrams() {
    waitForGatewayMetric("datagram_servers", 3);
    expectFallback(cluster::blockDatagrams);
    load.getCallers().sendBulkBatches("a", 1, 0);
    operator.completeSwap(SECOND);
    load.expectServed(SECOND);
    cluster.healNetwork();
    waitForGatewayMetric("datagram_servers", 3);
    load.expectServed(SECOND);
  }

  @Scenario(hasTls = true)
  void dropDatagramsInOneDirection() {
    for (boolean passesRequests : new boolean[] {true, false}) {
      waitForGatewayMetric("datagram_servers", 3);
      PacketRelay.Filter filter =
          (packet, relay) -> {
            if (packet.isRequest() == passesRequests) {
              relay.sendPacket(packet);
            }
          };
      expectFallback(() -> cluster.filterDatagrams(filter));
      cluster.healNetwork();
    }
  }

  /** The restarted server has lost its replay windows, and gets requests of its predecessor. */
  @Scenario(hasTls = true)
  void damageDatagramsDuringSwaps() {
    Random random = new Random(1);
    String otherHost = cluster.getNode("blob-service").getHost();
    cluster.filterDatagrams((packet, relay) -> injectFault(packet, relay, random, otherHost));
    operator.completeSwap(SECOND);
    load.getCallers().sendBulkBatches("a", 1, 0);
    cluster.killNodes("server-c");
    cluster.startNodes("server-c");
    operator.completeSwap(THIRD);
    load.expectServed(THIRD);
    for (String reason : List.of("replay", "wrong_address", "invalid_ticket", "invalid_request")) {
      waitUntil("a server drops a packet as " + reason, () -> countDrops(reason) > 0);
    }
    expectTrue(
        cluster.sumMetric("flipstore_gateway_datagram_servers", "gateway") > 0,
        "the gateway to keep sending datagrams");
  }

  /** The deadline is also the period of the ticket keys, so the first tickets expire. */
  @Scenario(hasTls = true, deadlineSeconds = 30, settings = "coordinator.ticket_key_period=1s")
  void rotateTicketKeys() {
    Set<Integer> keyIds = ConcurrentHashMap.newKeySet();
    cluster.filterDatagrams((packet, relay) -> {
      byte[] payload = packet.copyPayload();
      if (packet.isRequest() && payload.length > HINT_BYTES) {
        keyIds.add(ByteBuffer.wrap(payload).getInt(TICKET_KEY_ID_OFFSET));
      }
      relay.sendPacket(packet);
    });
    cluster.killNodes("coordinator");
    cluster.startNodes("coordinator");
    waitUntil(
        "a ticket has expired",
        cluster.getSwapDeadline().multipliedBy(6),
        () -> countDrops("invalid_ticket") > 0);
    load.expectServed(FIRST);
    waitForGatewayMetric("datagram_servers", 3);
    expectTrue(keyIds.size() > 1, "tickets under several keys, got " + keyIds);
  }

  /** Applies each of eight faults to 2% of the packets. */
  private static void injectFault(
      Packet packet, PacketRelay relay, Random random, String otherHost) {
    byte[] payload = packet.copyPayload();
    switch (random.nextInt(50)) {
      case 0 -> {}
      case 1 -> relay.sendPacket(packet, Duration.ofMillis(random.nextInt(300)));
      case 2 ->
          relay.sendPacket(
              packet.withPayload(Arrays.copyOf(payload, random.nextInt(payload.length))));
      case 3 -> {
        payload[random.nextInt(payload.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        relay.sendPacket(packet.withPayload(payload));
      }
      case 4 -> List.of(packet, packet).forEach(relay::sendPacket);
      case 5 -> {
        relay.sendPacket(packet);
        relay.sendPacket(packet, Duration.ofMillis(random.nextInt(10_000)));
      }
      case 6 -> List.of(packet.withSourceHost(otherHost), packet).forEach(relay::sendPacket);
      case 7 -> {
        if (packet.isRequest() && payload.length > HINT_BYTES) {
          relay.sendPacket(packet.createReply(createHint(payload)));
        }
        relay.sendPacket(packet);
      }
      default -> relay.sendPacket(packet);
    }
  }

  static byte[] createHint(byte[] request) {
    return ByteBuffer.allocate(HINT_BYTES)
        .put(HINT_TYPE)
        .put(request, 1, Long.BYTES)
        .put(request, request.length - TAG_BYTES, TAG_BYTES)
        .array();
  }

  private long countDrops(String reason) {
    return cluster.sumServerMetric("datagrams_dropped_total{reason=\"" + reason + "\"}", "server");
  }

  private void expectFallback(Runnable fault) {
    load.allowErrors();
    fault.run();
    waitForGatewayMetric("fallback_servers", 3);
    load.expectRecovery(FIRST);
  }

  private void waitForGatewayMetric(String name, long expected) {
    waitUntil(
        "the gateway's " + name + " is " + expected,
        () -> cluster.sumMetric("flipstore_gateway_" + name, "gateway") == expected);
  }
}

package io.flipstore.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaggedFieldsTest {
  private static final TaggedField<String> TEXT = TaggedField.ofString(1);
  private static final TaggedField<Integer> NUMBER = TaggedField.ofVarint(300);

  /** The snapshot of {@link #createRouting} that commit 1a36fec writes. */
  private static final byte[] RELEASED_SNAPSHOT =
      HexFormat.of()
          .parseHex(
              "0001000000000000000000000000000000070163000103017301610103683a3103683a32"
                  + "000001016101000101740001016100000000000000020100000000000000020000000000"
                  + "000005000000000000000601020001070100");

  @Test
  void readsAndWritesTheReleasedFormat() {
    RoutingLog log = new RoutingLog();
    log.applyUpdate(RELEASED_SNAPSHOT);

    assertThat(log.getRouting()).isEqualTo(createRouting(TaggedFields.EMPTY));
    assertThat(log.getUpdatesSince(0)).containsExactly(RELEASED_SNAPSHOT);
  }

  @Test
  void fieldsFollowTheBytesThatReleasedClientsReadAndSurviveARelay() {
    Routing routing = createRouting(TaggedFields.EMPTY.withValue(NUMBER, 9).withValue(TEXT, "x"));
    byte[] snapshot = RoutingCodec.encodeUpdate(Routing.EMPTY, routing);
    RoutingLog server = new RoutingLog();
    RoutingLog client = new RoutingLog();
    server.applyUpdate(snapshot);
    client.applyUpdate(server.getUpdatesSince(0).get(0));

    assertThat(snapshot).startsWith(RELEASED_SNAPSHOT);
    assertThat(client.getRouting()).isEqualTo(routing);
    assertThat(client.getRouting().fields().getValue(TEXT)).isEqualTo("x");
    assertThat(client.getRouting().fields().getValue(NUMBER)).isEqualTo(9);
  }

  @Test
  void defaultValueIsNotStored() {
    assertThat(TaggedFields.EMPTY.getValue(NUMBER)).isZero();
    assertThat(TaggedFields.EMPTY.withValue(NUMBER, 1).withValue(NUMBER, 0))
        .isEqualTo(TaggedFields.EMPTY);
  }

  private static Routing createRouting(TaggedFields fields) {
    ServerInfo server = new ServerInfo(3, "s", "a", 1, "h:1", "h:2", ServerState.SERVING, fields);
    VersionRouting version =
        new VersionRouting(
            2,
            new BuildId(5),
            6,
            VersionPhase.ACTIVATED,
            ReplicaLists.copyOf(List.of(List.of(new Replica(3, true)), List.of())),
            fields);
    TableRouting table = new TableRouting("t", Map.of("a", 2L), List.of(version), fields);
    return new Routing("c", 7, Map.of(3, server), Map.of("a", 1), Map.of("t", table), fields);
  }
}

package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KnownServersTest {
  @TempDir Path directory;

  @Test
  void nextProcessFindsTheServersThatReplacedTheConfiguredOnes() {
    openServers().recordRouting(createRouting("new:7000"));
    assertThat(openServers().getBootstrap()).containsExactly("old:7000", "new:7000");

    openServers().recordRouting(createRouting("old:7000"));
    assertThat(openServers().getBootstrap()).containsExactly("old:7000");
  }

  @Test
  void savedServersDoNotOverrideAChangedBootstrap() {
    openServers().recordRouting(createRouting("new:7000"));

    assertThat(new KnownServers(directory, List.of("other:7000"), Runnable::run).getBootstrap())
        .containsExactly("other:7000");
  }

  @Test
  void savedServersApplyToAReorderedBootstrap() {
    new KnownServers(directory, List.of("old-a:7000", "old-b:7000"), Runnable::run)
        .recordRouting(createRouting("new:7000"));

    assertThat(
            new KnownServers(directory, List.of("old-b:7000", "old-a:7000"), Runnable::run)
                .getBootstrap())
        .containsExactly("old-b:7000", "old-a:7000", "new:7000");
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAINING", "UNAVAILABLE"})
  void serversAreSavedWhileTheConfiguredOneIsRegisteredButOutOfRotation(ServerState state) {
    Map<Integer, ServerInfo> servers =
        Map.of(
            0, new ServerInfo(0, "old", "a", 0, "old:7000", "", state),
            1, new ServerInfo(1, "new", "a", 0, "new:7000", "", ServerState.SERVING));
    openServers().recordRouting(new Routing("test", 1, servers, Map.of(), Map.of()));

    assertThat(openServers().getBootstrap()).containsExactly("old:7000", "new:7000");
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAINING", "UNAVAILABLE"})
  void serversOutOfRotationFillTheListAfterThoseInRotation(ServerState state) {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    for (int number = 0; number < 20; number++) {
      ServerState serverState = number == 0 ? ServerState.SERVING : state;
      servers.put(
          number,
          new ServerInfo(number, "s" + number, "a", 0, "s" + number + ":7000", "", serverState));
    }
    openServers().recordRouting(new Routing("test", 1, servers, Map.of(), Map.of()));

    assertThat(openServers().getBootstrap())
        .hasSize(13)
        .startsWith("old:7000", "s0:7000", "s19:7000");
  }

  @Test
  void savedServersIncludeEveryZone() {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    for (int number = 0; number < 36; number++) {
      String zone = List.of("a", "b", "c").get(number / 12);
      String id = zone + number;
      servers.put(
          number, new ServerInfo(number, id, zone, 0, id + ":7000", "", ServerState.SERVING));
    }
    openServers().recordRouting(new Routing("test", 1, servers, Map.of(), Map.of()));

    assertThat(openServers().getBootstrap())
        .hasSize(13)
        .startsWith("old:7000", "c35:7000", "b23:7000", "a11:7000", "c34:7000");
  }

  @Test
  void damagedFileIsIgnored() throws IOException {
    Files.writeString(directory.resolve(KnownServers.FILE_NAME), "{}");

    assertThat(openServers().getBootstrap()).containsExactly("old:7000");
  }

  private KnownServers openServers() {
    return new KnownServers(directory, List.of("old:7000"), Runnable::run);
  }

  private static Routing createRouting(String address) {
    ServerInfo server = new ServerInfo(0, "server", "a", 0, address, address, ServerState.SERVING);
    return new Routing("test", 1, Map.of(0, server), Map.of(), Map.of());
  }
}

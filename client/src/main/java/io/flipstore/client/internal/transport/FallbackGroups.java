package io.flipstore.client.internal.transport;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.ServerInfo;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The two replica groups of other zones that one client uses when its own zone fails. A group holds
 * every partition, so the client needs no connections to the rest of the cluster. Rendezvous
 * hashing with the client's seed spreads clients over the groups, and keeps the choice when servers
 * change.
 *
 * <p>A client connects to the first group in the background, so that a failover needs no handshake.
 * Connections to the second open on demand, and close after ten idle minutes. Others open only if
 * all replicas in those groups are down or refuse a lookup, or while a lookup waits for routing.
 */
public final class FallbackGroups {
  public enum Rank {
    /** The client's own zone, its first fallback group, or any server of a small cluster. */
    PRIMARY,

    /** The second fallback group, which is in a third zone if there is one. */
    SECONDARY,

    /** Every other group. */
    LAST_RESORT
  }

  private record Group(String zone, int number) {
    Group(ServerInfo server) {
      this(server.zone(), server.group());
    }

    long computeHash(KeyHasher hasher) {
      return hasher.hashKey((zone + "/" + number).getBytes(StandardCharsets.UTF_8));
    }
  }

  private final List<Group> groups;

  FallbackGroups(Collection<ServerInfo> crossZoneServers, long seed) {
    KeyHasher hasher = new KeyHasher(seed);
    List<Group> shuffled =
        crossZoneServers.stream()
            .map(Group::new)
            .distinct()
            .sorted(Comparator.comparingLong(group -> group.computeHash(hasher)))
            .toList();
    groups =
        Stream.concat(
                shuffled.stream().limit(1),
                shuffled.stream()
                    .skip(1)
                    .sorted(Comparator.comparing(group -> group.zone.equals(shuffled.get(0).zone))))
            .limit(2)
            .toList();
  }

  public Rank getRank(ServerInfo crossZoneServer) {
    return switch (groups.indexOf(new Group(crossZoneServer))) {
      case 0 -> Rank.PRIMARY;
      case 1 -> Rank.SECONDARY;
      default -> Rank.LAST_RESORT;
    };
  }
}

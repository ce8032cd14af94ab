package io.flipstore.protocol.routing;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The servers that a process with an old or empty disk asks for routing: a majority of the
 * registered servers in each of a majority of the zones. The leader lets no client read a version
 * while the servers that lack it form such a quorum, so every quorum knows every delivered version.
 *
 * <p>Unavailable servers count too, because an old routing and the leader disagree on which those
 * are.
 */
public final class ServerQuorum {
  private ServerQuorum() {}

  /**
   * Returns whether those of the registered {@code servers} that match {@code isMember} are one.
   */
  public static <T> boolean isQuorum(
      Collection<T> servers, Function<T, String> zoneGetter, Predicate<T> isMember) {
    Map<String, Integer> marginsByZone = computeMargins(servers, zoneGetter, isMember);
    return 2 * marginsByZone.values().stream().filter(margin -> margin > 0).count()
        > marginsByZone.size();
  }

  public static boolean isQuorum(Routing routing, Predicate<ServerInfo> isMember) {
    return isQuorum(routing.servers().values(), ServerInfo::zone, isMember);
  }

  /**
   * Returns whether {@code isMember} matches most registered {@code servers} of some zone. The
   * leader reports no publish as live while that holds for the servers that lack its last flip, so
   * a starting client learns of every live publish from any such majority.
   */
  public static <T> boolean hasZoneMajority(
      Collection<T> servers, Function<T, String> zoneGetter, Predicate<T> isMember) {
    return computeMargins(servers, zoneGetter, isMember).values().stream()
        .anyMatch(margin -> margin > 0);
  }

  /** Returns, by zone, the number of members minus the number of other servers. */
  private static <T> Map<String, Integer> computeMargins(
      Collection<T> servers, Function<T, String> zoneGetter, Predicate<T> isMember) {
    Map<String, Integer> marginsByZone = new HashMap<>();
    for (T server : servers) {
      marginsByZone.merge(zoneGetter.apply(server), isMember.test(server) ? 1 : -1, Integer::sum);
    }
    return marginsByZone;
  }
}

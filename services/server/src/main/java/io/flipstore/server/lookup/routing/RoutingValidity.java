package io.flipstore.server.lookup.routing;

import io.flipstore.protocol.wire.RoutingPush;
import java.util.concurrent.TimeUnit;

/**
 * How far a starting client may rely on a server's routing. All times are of the boot clock.
 *
 * @param confirmedAtNanos when the server sent its last answered heartbeat
 * @param firstExpiryNanos the earliest end of a granted lease on an activated version. From then
 *     on, the leader may flip without this server's acknowledgement
 * @param lastExpiryNanos the latest end of a granted lease
 * @param overrideExpiryNanos the end of the operator's lease override
 */
public record RoutingValidity(
    long confirmedAtNanos, long firstExpiryNanos, long lastExpiryNanos, long overrideExpiryNanos) {
  static final RoutingValidity UNCONFIRMED = createWithExpiry(0, Long.MIN_VALUE);

  /** Describes a server without an override, whose leases all end at {@code expiryNanos}. */
  public static RoutingValidity createWithExpiry(long confirmedAtNanos, long expiryNanos) {
    return new RoutingValidity(confirmedAtNanos, expiryNanos, expiryNanos, Long.MIN_VALUE);
  }

  /** Returns the value of {@link RoutingPush#ageMillis()}. */
  int getAgeMillis(long nowNanos) {
    if (nowNanos >= lastExpiryNanos) {
      return nowNanos < overrideExpiryNanos
          ? RoutingPush.AGE_OVERRIDDEN
          : RoutingPush.AGE_WITHOUT_LEASE;
    }
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - confirmedAtNanos);
    return nowNanos >= firstExpiryNanos && ageMillis > RoutingPush.MAX_FRESH_AGE_MILLIS
        ? RoutingPush.AGE_PARTLY_EXPIRED
        : Math.clamp(ageMillis, 0, RoutingPush.AGE_PARTLY_EXPIRED - 1);
  }
}

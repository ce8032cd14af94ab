package io.flipstore.gateway;

import java.time.Duration;

/**
 * The {@code gateway} section of the configuration.
 *
 * @param shared whether callers may reach a different gateway with each request. Such a gateway
 *     keeps no version floors and needs no disk, but requires a version token with every lookup.
 *     Off because plain Redis commands carry no token; turn it on behind a load balancer. See
 *     journal/gateway.md.
 * @param requireVersionToken false lets a shared gateway answer lookups without a token, whose
 *     callers may then see versions go backward
 * @param requireCallerToken whether the gateway refuses to start without a certificate, when it
 *     could not authenticate its callers
 * @param maxConnections the limit on open connections, HTTP and RESP together
 * @param busyPoll how long a thread polls after an event before it blocks, which saves two wake-ups
 *     per lookup: about 0.1 ms at p50 and 0.4 ms at p99 on a virtual machine. Off because it
 *     occupies a core of the application host under load; turn it on where a core is spare. See
 *     journal/gateway.md.
 */
public record GatewaySettings(
    boolean shared,
    boolean requireVersionToken,
    boolean requireCallerToken,
    int maxConnections,
    Duration busyPoll) {
  public static final GatewaySettings DEFAULTS =
      new GatewaySettings(false, true, false, 10_000, Duration.ZERO);

  public GatewaySettings {
    if (maxConnections < 1) {
      throw new IllegalArgumentException(
          "max_connections is " + maxConnections + ", expected at least 1");
    }
  }
}

package io.flipstore.adminapi.status;

/**
 * A server that has not finished its share of a pending version.
 *
 * @param isFaulty whether the server is unreachable, slow or reports a failure, as opposed to
 *     downloading normally or waiting for its turn
 * @param isProgressUnknown whether the server has never reported to this leader, so that {@code
 *     remainingBytes} is only an upper bound
 */
public record SwapBlocker(
    String serverId,
    String zone,
    long remainingBytes,
    boolean isFaulty,
    String reason,
    boolean isProgressUnknown) {}

package io.flipstore.client;

import java.time.Duration;

/**
 * A snapshot of one client's metrics. Counters start at zero when the client is built and count
 * each key of a batch separately.
 *
 * @param lookupCount completed lookups, failed ones included
 * @param errorCount lookups that failed
 * @param hedgeCount extra requests sent while an earlier request was still unanswered
 * @param retryCount requests repeated after an error, a closed connection or a version change
 * @param pingCount pings sent to keep idle connections open or to test a silent server
 * @param crossZoneAnswerCount lookups answered by a server outside the client's zone
 * @param pendingLookupCount lookups that have started and not completed
 * @param connectionCount open connections
 * @param routingRevision revision of the routing in use
 * @param hedgeDelay current value of the adaptive hedge delay
 * @param retransmissionCount lookups sent to the same server again, after a datagram seemed lost
 * @param datagramServerCount servers to which the client sends datagrams
 * @param fallbackServerCount servers that accept datagrams, but that the client reaches only over
 *     TCP
 * @param cacheHitCount lookups that the cache of hot keys answered, joined ones included
 */
public record ClientMetrics(
    long lookupCount,
    long errorCount,
    long hedgeCount,
    long retryCount,
    long pingCount,
    long crossZoneAnswerCount,
    int pendingLookupCount,
    int connectionCount,
    long routingRevision,
    Duration hedgeDelay,
    long retransmissionCount,
    int datagramServerCount,
    int fallbackServerCount,
    long cacheHitCount) {}

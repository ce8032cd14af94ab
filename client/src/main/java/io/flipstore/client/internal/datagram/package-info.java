/**
 * Lookups over UDP: packing, encryption, retransmission and congestion control. One event loop's
 * requests to all servers form one sequence, as the packets of one QUIC connection do, because a
 * client may send each server too few to learn from.
 */
package io.flipstore.client.internal.datagram;

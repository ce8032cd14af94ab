/**
 * Lookups as encrypted UDP datagrams.
 *
 * <p>Over an authenticated connection, a server gives a client thread a {@link
 * io.flipstore.protocol.datagram.Ticket}: a random secret, and that secret sealed under a {@link
 * io.flipstore.protocol.datagram.TicketKey} that all servers hold. Every request carries the sealed
 * form, so a server needs no state for a client. Both ends derive {@link
 * io.flipstore.protocol.datagram.MessageKeys} for one server from the secret.
 *
 * <p>No AES-GCM key may be used twice with one nonce:
 *
 * <ul>
 *   <li>A request's nonce is a counter. One thread owns the secret and the counter, never stores
 *       them, and takes a new value for every transmission.
 *   <li>A reply's nonce is random, because a replayed request can get a different answer, and a
 *       server remembers nothing across restarts. So is a ticket's.
 * </ul>
 */
package io.flipstore.protocol.datagram;

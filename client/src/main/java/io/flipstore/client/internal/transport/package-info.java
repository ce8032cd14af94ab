/** Connections to servers: sockets, handshakes, keep-alives and reconnects. */
package io.flipstore.client.internal.transport;

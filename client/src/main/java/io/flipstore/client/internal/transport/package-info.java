/** Servers as a client reaches them: their health, connections, and the choice of a transport. */
package io.flipstore.client.internal.transport;

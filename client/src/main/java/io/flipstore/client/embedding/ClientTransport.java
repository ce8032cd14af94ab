package io.flipstore.client.embedding;

/** The values of {@code client.transport}. Keys and values that do not fit always use TCP. */
public enum ClientTransport {
  /** Datagrams, except to servers that lack them or that a firewall lets only connections reach. */
  AUTO,
  /** Datagrams to every server that has them, even if they get no replies. */
  UDP,
  TCP
}

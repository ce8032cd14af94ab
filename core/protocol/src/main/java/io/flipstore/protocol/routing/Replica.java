package io.flipstore.protocol.routing;

/**
 * The assignment of one partition to one server.
 *
 * @param isReady whether the server has reported the file verified on its disk; a hint, since a
 *     server checks for itself
 */
public record Replica(int serverNumber, boolean isReady) {}

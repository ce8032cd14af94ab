/**
 * The API for programs that embed the client: the gateway, the command line, the load generator and
 * the simulation. Unlike {@code io.flipstore.client}, it may change between releases.
 */
package io.flipstore.client.embedding;

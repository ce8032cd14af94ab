/**
 * Binds the interfaces of {@code io.flipstore.client} and {@code io.flipstore.client.embedding} to
 * their implementation. Like the latter, it may change between releases.
 */
package io.flipstore.client.factory;

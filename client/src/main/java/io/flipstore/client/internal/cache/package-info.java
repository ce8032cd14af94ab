/** The answers of hot keys, which a client repeats for up to a second. */
package io.flipstore.client.internal.cache;

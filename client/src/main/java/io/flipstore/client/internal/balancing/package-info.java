/** Which replica gets a lookup, and how many lookups each server may have in flight. */
package io.flipstore.client.internal.balancing;

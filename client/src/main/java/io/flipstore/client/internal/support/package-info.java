/** The types that every layer of the client uses. */
package io.flipstore.client.internal.support;

/** The implementation of the client. No other module may use it. */
package io.flipstore.client.internal;

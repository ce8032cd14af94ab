/** The life of a call: its attempts, hedges, retries and timeout. */
package io.flipstore.client.internal.retry;

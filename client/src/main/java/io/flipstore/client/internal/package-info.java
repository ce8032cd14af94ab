/**
 * The implementation of the client. Public types here serve other Flipstore modules and are not
 * API.
 */
package io.flipstore.client.internal;

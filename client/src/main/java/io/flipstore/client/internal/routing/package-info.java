/** The client's copy of the routing, its sources, and the version to request. */
package io.flipstore.client.internal.routing;

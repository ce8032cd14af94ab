package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.wire.HelloReply;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a server listens, and how it and its clients identify each other.
 *
 * @param sslContext null for plaintext
 */
public record LookupEndpoint(
    InetSocketAddress address,
    HelloReply identity,
    @Nullable SslContext sslContext,
    ReadAuthorizer authorizer) {}

package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request with its whole body.
 *
 * @param refusal the response if the request was refused while it arrived, and otherwise null
 */
record ReceivedRequest(
    HttpRequest head, ByteBuf body, boolean isKeepAlive, @Nullable HttpException refusal) {}

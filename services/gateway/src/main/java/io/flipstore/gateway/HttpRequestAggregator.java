package io.flipstore.gateway;

import io.flipstore.runtime.auth.BearerTokens;
import io.flipstore.runtime.http.HttpException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Reads a request's token, and buffers a body only if that token is valid. Passes a refused request
 * on as a failed one, so that its response keeps the pipeline's order.
 */
final class HttpRequestAggregator extends HttpObjectAggregator {
  private final Session session;

  HttpRequestAggregator(Session session) {
    super(Gateway.MAX_REQUEST_BYTES, /* closeOnExpectationFailed= */ true);
    this.session = session;
  }

  @Override
  protected boolean isContentLengthInvalid(HttpMessage head, int maxContentLength) {
    session.setToken(BearerTokens.parseHeader(head.headers().get(HttpHeaderNames.AUTHORIZATION)));
    return session.isAuthenticated()
        ? super.isContentLengthInvalid(head, maxContentLength)
        : super.isContentLengthInvalid(head, 0) || HttpUtil.isTransferEncodingChunked(head);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpRequest failed =
        new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
    String message = "The request body exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes";
    failed.setDecoderResult(
        DecoderResult.failure(
            session.isAuthenticated()
                ? new HttpException(413, "body_too_large", message)
                : session.createAuthenticationError()));
    context.fireChannelRead(failed);
  }
}

package io.flipstore.gateway;

import io.flipstore.service.http.HttpException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;

/**
 * Passes an oversized request on as a failed one, so that its response keeps the pipeline's order.
 */
final class HttpRequestAggregator extends HttpObjectAggregator {
  HttpRequestAggregator() {
    super(Gateway.MAX_REQUEST_BYTES, /* closeOnExpectationFailed= */ true);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpRequest failed =
        new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
    String message = "The request body exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes";
    failed.setDecoderResult(
        DecoderResult.failure(new HttpException(413, "body_too_large", message)));
    context.fireChannelRead(failed);
  }
}

package io.flipstore.gateway;

import io.flipstore.runtime.auth.BearerTokens;
import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a request's token, and buffers a body only if that token is valid and the memory budget has
 * room. Unlike Netty's aggregator, it sends every response through the {@link ReplyQueue}, which
 * keeps the pipeline's order.
 */
final class HttpRequestAggregator extends SimpleChannelInboundHandler<HttpObject> {
  private final Session session;
  private final ReplyQueue queue;
  private final PartialRequest partialRequest;

  /** Null between requests, and after a request that ends the connection. */
  private @Nullable HttpRequest head;

  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private long bodyBytes;
  private boolean isKeepAlive;
  private @Nullable HttpException refusal;

  HttpRequestAggregator(Session session, ReplyQueue queue) {
    this.session = session;
    this.queue = queue;
    partialRequest = queue.partialRequest;
  }

  /**
   * Returns headers whose entries count as input of {@code partialRequest}: each is far larger than
   * its text.
   */
  static HttpHeadersFactory createHeadersFactory(PartialRequest partialRequest) {
    return new HttpHeadersFactory() {
      @Override
      public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders() {
          @Override
          public HttpHeaders add(CharSequence name, Object value) {
            partialRequest.addUndecodedBytes(PartialRequest.ITEM_OVERHEAD_BYTES / 2);
            return super.add(name, value);
          }
        };
      }

      @Override
      public HttpHeaders newEmptyHeaders() {
        return newHeaders();
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      startRequest(context, request);
    }
    partialRequest.clearUndecodedBytes();
    if (message instanceof HttpContent content && head != null) {
      appendContent(context, content);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (PartialRequest.EVICTION_EVENT.equals(event) && partialRequest.isRefusable()) {
      refuseRequest(MemoryAccount.createOverloadError());
    }
    context.fireUserEventTriggered(event);
  }

  private void startRequest(ChannelHandlerContext context, HttpRequest request) {
    head = request;
    bodyBytes = 0;
    isKeepAlive = HttpUtil.isKeepAlive(request);
    if (request.decoderResult().isFailure()) {
      refuseAndClose(context, createMalformedError());
      return;
    }
    session.setToken(
        BearerTokens.parseHeader(request.headers().get(HttpHeaderNames.AUTHORIZATION)));
    long contentLength = HttpUtil.getContentLength(request, 0L);
    boolean hasBody = contentLength > 0 || HttpUtil.isTransferEncodingChunked(request);
    if (hasBody && !session.isAuthenticated()) {
      refuseAndClose(context, session.createAuthenticationError());
    } else if (contentLength > Gateway.MAX_REQUEST_BYTES) {
      refuseAndClose(context, createSizeError());
    } else {
      // Without a body, only the key and the table outlast the head.
      reserveOrRefuse(hasBody ? 2 * partialRequest.getUndecodedBytes() : request.uri().length());
      if (hasBody && HttpUtil.is100ContinueExpected(request)) {
        queueContinueResponse(context);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to the pipeline.
  private void queueContinueResponse(ChannelHandlerContext context) {
    Runnable writer =
        () ->
            context.write(
                new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER),
                context.voidPromise());
    // The request's own reply reports a failure.
    Reply reply = new Reply(0, _ -> writer.run());
    reply.setResultWriter(writer);
    queue.addReply(reply);
  }

  private void appendContent(ChannelHandlerContext context, HttpContent content) {
    int length = content.content().readableBytes();
    bodyBytes += length;
    if (content.decoderResult().isFailure()) {
      refuseAndClose(context, createMalformedError());
      return;
    }
    if (bodyBytes > Gateway.MAX_REQUEST_BYTES) {
      refuseAndClose(context, createSizeError());
      return;
    }
    if (length > 0
        && refusal == null
        && reserveOrRefuse((long) PartialRequest.COPY_COUNT * length)) {
      // A copy, since a retained slice would keep its whole read buffer.
      body = body.capacity() == 0 ? Unpooled.buffer(length) : body;
      body.writeBytes(content.content());
    }
    if (content instanceof LastHttpContent) {
      finishRequest(context);
    }
  }

  private boolean reserveOrRefuse(long byteCount) {
    boolean isReserved = partialRequest.tryReserveBytes(byteCount);
    if (!isReserved) {
      refuseRequest(MemoryAccount.createOverloadError());
    }
    return isReserved;
  }

  /** Drops the request and the rest of its body. Its response follows when that has arrived. */
  private void refuseRequest(HttpException error) {
    if (head != null) {
      refusal = error;
      head = new DefaultHttpRequest(head.protocolVersion(), head.method(), "/");
      body = Unpooled.EMPTY_BUFFER;
      partialRequest.releaseReservation();
    }
  }

  private void refuseAndClose(ChannelHandlerContext context, HttpException error) {
    refuseRequest(error);
    isKeepAlive = false;
    finishRequest(context);
  }

  private void finishRequest(ChannelHandlerContext context) {
    ReceivedRequest request =
        new ReceivedRequest(Objects.requireNonNull(head), body, isKeepAlive, refusal);
    head = null;
    body = Unpooled.EMPTY_BUFFER;
    refusal = null;
    context.fireChannelRead(request);
  }

  private static HttpException createMalformedError() {
    return HttpException.createBadRequest(
        "The request is malformed, or its line or headers are too long");
  }

  private static HttpException createSizeError() {
    return new HttpException(
        413, "body_too_large", "The request body exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes");
  }
}

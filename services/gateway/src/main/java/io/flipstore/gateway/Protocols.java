package io.flipstore.gateway;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;

/** Adds the handlers of each protocol to a new connection. */
record Protocols(Backend backend, BrowserGuard browserGuard, MonitoringEndpoints monitoring) {
  /** Fits the longest key with every byte percent-encoded. */
  private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;

  void addRespHandlers(ChannelPipeline pipeline, ReplyQueue queue) {
    Session session = addSession(pipeline, queue);
    pipeline.addLast(
        new RespDecoder(queue.partialRequest), new RespHandler(backend, queue, session));
  }

  void addHttpHandlers(ChannelPipeline pipeline, ReplyQueue queue) {
    Session session = addSession(pipeline, queue);
    HttpHeadersFactory headers = HttpRequestAggregator.createHeadersFactory(queue.partialRequest);
    pipeline.addLast(
        new HttpEncoder(),
        new HttpDecoder(
            new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setHeadersFactory(headers)
                .setTrailersFactory(headers)),
        new HttpRequestAggregator(session, queue),
        new HttpHandler(backend, queue, session, browserGuard, monitoring));
  }

  private Session addSession(ChannelPipeline pipeline, ReplyQueue queue) {
    pipeline.addLast(
        new SlicingWriter(pipeline.channel(), queue.memory.outputWait::recordProgress),
        queue.input,
        queue);
    Session session = new Session(backend.tokenStore());
    if (!session.isAuthenticated()) {
      pipeline.addLast(new AuthenticationLimits(session, queue));
    }
    return session;
  }
}

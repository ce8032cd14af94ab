package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.flipstore.client.LookupResult;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.function.BiConsumer;

/** Loads the codecs and JSON mappings at start, since a first use would stall an event loop. */
final class ProtocolWarmUp {
  private ProtocolWarmUp() {}

  static void runRequests(Protocols served) {
    // These requests have no version token, so this backend refuses them before any lookup.
    Backend backend =
        new Backend(
            served.backend().client(),
            served.backend().timeout(),
            served.backend().budget(),
            null,
            null,
            /* isVersionTokenRequired= */ true);
    Protocols protocols = new Protocols(backend, served.browserGuard(), served.monitoring());
    sendRequests(
        backend, protocols::addRespHandlers, "HELLO 3\r\n*2\r\n$3\r\nGET\r\n$3\r\nt:k\r\n");
    sendRequests(
        backend,
        protocols::addHttpHandlers,
        "GET /v1/tables/t/keys/%00 HTTP/1.1\r\nHost: localhost\r\n\r\n"
            + "POST /v1/tables/t/batch?min_version=0 HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}");
    List<LookupResult> results = List.of(new LookupResult(1, new byte[1]));
    HttpResponses.createBatchResponse(
        new BatchDocument("t", List.of("k"), results, ResultDocument.Encoding.UTF8));
  }

  private static void sendRequests(
      Backend backend, BiConsumer<ChannelPipeline, ReplyQueue> protocol, String requests) {
    EmbeddedChannel channel = new EmbeddedChannel();
    protocol.accept(channel.pipeline(), new ReplyQueue(backend, channel, new LookupThrottle()));
    channel.writeInbound(Unpooled.copiedBuffer(requests, US_ASCII));
    channel.finishAndReleaseAll();
  }
}

package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.gateway.ResultDocument.Encoding;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves one HTTP connection. */
final class HttpHandler extends SimpleChannelInboundHandler<ReceivedRequest> {
  private static final String TABLES_PREFIX = "/v1/tables/";
  private static final String KEYS_SEGMENT = "/keys/";
  private static final String BATCH_SEGMENT = "/batch";

  /** Stops the parser early: a body of short strings takes fifteen times its size as a list. */
  private static final JsonFactory BATCH_PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxTokenCount(
                      FlipstoreClient.MAX_BATCH_KEYS + FieldSelection.MAX_FIELD_COUNT + 16)
                  .build())
          .build();

  private static final ObjectReader BATCH_READER =
      Json.MAPPER
          .readerFor(BatchRequest.class)
          .with(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  record BatchRequest(
      @Nullable List<String> keys, @Nullable Encoding encoding, @Nullable List<String> fields) {}

  private final Backend backend;
  private final ReplyQueue queue;
  private final BrowserGuard browserGuard;
  private final MonitoringEndpoints monitoring;
  private final Session session;

  HttpHandler(
      Backend backend,
      ReplyQueue queue,
      Session session,
      BrowserGuard browserGuard,
      MonitoringEndpoints monitoring) {
    this.backend = backend;
    this.queue = queue;
    this.browserGuard = browserGuard;
    this.monitoring = monitoring;
    this.session = session;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to the pipeline.
  protected void channelRead0(ChannelHandlerContext context, ReceivedRequest request) {
    boolean isKeepAlive = request.isKeepAlive();
    boolean needsConnectionHeader =
        !isKeepAlive || !request.head().protocolVersion().isKeepAliveDefault();
    boolean isHead = request.head().method().equals(HttpMethod.HEAD);
    BiConsumer<Reply, HttpResponse> sender =
        (source, response) -> {
          ServerTiming.addHeader(response, source.trace);
          if (needsConnectionHeader) {
            response
                .headers()
                .set(
                    HttpHeaderNames.CONNECTION,
                    isKeepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
          }
          if (isHead && response instanceof FullHttpResponse full) {
            full.content().skipBytes(full.content().readableBytes());
          }
          context.write(response, context.voidPromise());
        };
    long requestBytes = (long) request.head().uri().length() + request.body().readableBytes();
    Reply reply = new Reply(requestBytes);
    reply.needsTrace = true;
    reply.setErrorWriter(error -> sender.accept(reply, HttpResponses.createErrorResponse(error)));
    try {
      Supplier<? extends HttpResponse> response = routeRequest(request, reply);
      reply.setResultWriter(() -> sender.accept(reply, response.get()));
    } catch (HttpException | IllegalArgumentException e) {
      reply.setFailure(e);
    }
    reply.reservedBytes = queue.partialRequest.takeReservation();
    queue.addReply(reply);
    if (!isKeepAlive) {
      queue.closeAfterReplies();
    }
  }

  private Supplier<? extends HttpResponse> routeRequest(ReceivedRequest received, Reply reply) {
    if (received.refusal() != null) {
      throw received.refusal();
    }
    HttpRequest request = received.head();
    browserGuard.checkHeaders(request.headers());

    RequestTarget target = RequestTarget.parse(request.uri());
    String path = target.path();
    int tableEnd = path.startsWith(TABLES_PREFIX) ? path.indexOf('/', TABLES_PREFIX.length()) : -1;
    if (tableEnd >= 0) {
      String table = path.substring(TABLES_PREFIX.length(), tableEnd);
      session.requireReadRight(table);
      reply.caller = session.getCaller();
      reply.setTimeout(target.findTimeout());
      if (path.startsWith(KEYS_SEGMENT, tableEnd)) {
        requireMethod(request, HttpMethod.GET);
        byte[] key = RequestTarget.decodeKey(path.substring(tableEnd + KEYS_SEGMENT.length()));
        return prepareLookup(table, key, target, reply);
      }
      if (path.substring(tableEnd).equals(BATCH_SEGMENT)) {
        requireMethod(request, HttpMethod.POST);
        return prepareBatch(received.body(), table, target, reply);
      }
    }
    requireMethod(request, HttpMethod.GET);
    return monitoring.prepareResponse(path, session, reply);
  }

  private Supplier<HttpResponse> prepareLookup(
      String table, byte[] key, RequestTarget target, Reply reply) {
    VersionRange versions = target.parseVersions(backend);
    FieldSelection fields = selectFields(target.findFields());
    List<String> chainedTables = target.findChainedTables();
    if (chainedTables == null) {
      Supplier<LookupResult> result = reply.addKey(table, key, versions, fields);
      return requireObjects(
          fields,
          Stream.of(result),
          () -> HttpResponses.createValueResponse(result.get(), /* isJson= */ fields != null));
    }
    chainedTables.forEach(session::requireReadRight);
    List<String> tables = Stream.concat(Stream.of(table), chainedTables.stream()).toList();
    Supplier<List<LookupResult>> results = reply.addChain(tables, key, versions, fields);
    return requireObjects(
        fields,
        Stream.of(() -> results.get().getLast()),
        prepareDocument(
            reply, () -> new BatchDocument(table, "table", tables, results.get(), Encoding.UTF8)));
  }

  private Supplier<HttpResponse> prepareBatch(
      ByteBuf body, String table, RequestTarget target, Reply reply) {
    VersionRange versions = target.parseVersions(backend);
    BatchRequest batch;
    try (JsonParser parser = BATCH_PARSERS.createParser(ByteBufUtil.getBytes(body))) {
      batch = BATCH_READER.readValue(parser);
    } catch (IOException e) {
      if (e instanceof StreamConstraintsException
          || e.getCause() instanceof StreamConstraintsException) {
        throw Reply.createKeyLimitError();
      }
      batch = null;
    }
    List<String> keys = batch == null ? null : batch.keys();
    if (batch == null || keys == null || keys.isEmpty() || keys.contains(null)) {
      throw HttpException.createBadRequest(
          "Expected a JSON object with 'keys', a non-empty array of strings, and optionally 'fields', another, and 'encoding', utf8 or base64");
    }
    List<String> queryFields = target.findFields();
    if (target.findChainedTables() != null || (queryFields != null && batch.fields() != null)) {
      throw HttpException.createBadRequest(
          "A batch may have no chain, and its fields may be in the query or the body, not both");
    }
    FieldSelection fields = selectFields(queryFields != null ? queryFields : batch.fields());
    if (!queue.partialRequest.tryReserveBytes(
        (long) PartialRequest.ITEM_OVERHEAD_BYTES * keys.size())) {
      throw MemoryAccount.createOverloadError();
    }
    Encoding encoding = Objects.requireNonNullElse(batch.encoding(), Encoding.UTF8);
    List<Supplier<LookupResult>> results =
        keys.stream()
            .map(key -> reply.addKey(table, encoding.decodeKey(key), versions, fields))
            .toList();
    return requireObjects(
        fields,
        results.stream(),
        prepareDocument(
            reply,
            () ->
                new BatchDocument(
                    table, keys, results.stream().map(Supplier::get).toList(), encoding)));
  }

  private static @Nullable FieldSelection selectFields(@Nullable List<String> names) {
    if (names != null && names.stream().anyMatch(Objects::isNull)) {
      throw HttpException.createBadRequest("fields must be strings");
    }
    return names == null
        ? null
        : FieldSelection.of(names.stream().map(name -> name.getBytes(UTF_8)).toList());
  }

  /** Replaces {@code response} with an error if one of the {@code projections} is of no object. */
  private static Supplier<HttpResponse> requireObjects(
      @Nullable FieldSelection fields,
      Stream<Supplier<LookupResult>> projections,
      Supplier<HttpResponse> response) {
    if (fields == null) {
      return response;
    }
    return () ->
        projections
                .map(Supplier::get)
                .anyMatch(result -> result.isPresent() && result.value().length == 0)
            ? HttpResponses.createErrorResponse(GatewayErrors.createValueTypeError())
            : response.get();
  }

  private Supplier<HttpResponse> prepareDocument(Reply reply, Supplier<BatchDocument> source) {
    Supplier<BatchDocument> measured = reply.setEncoder(source);
    return () -> {
      BatchDocument document = measured.get();
      if (document.findOnlyChunk() == null) {
        queue.output.streamChunks(document.streamContent());
      }
      return HttpResponses.createBatchResponse(document);
    };
  }

  private static void requireMethod(HttpRequest request, HttpMethod expected) {
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    if (!method.equals(expected)) {
      throw new HttpException(
          405,
          "method_not_allowed",
          "Expected method " + expected,
          Map.of("allow", expected.name()));
    }
  }
}

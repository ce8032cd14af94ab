package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Creates the gateway's HTTP responses. */
final class HttpResponses {
  private static final AsciiString VERSION = AsciiString.cached("Flipstore-Version");
  private static final AsciiString BUILD_ID = AsciiString.cached("Flipstore-Build-Id");
  private static final byte[] EMPTY_BODY = {};

  // No header contains text from a request.
  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  record ErrorBody(String code, @Nullable String message) {}

  private HttpResponses() {}

  static FullHttpResponse createResponse(int status, CharSequence contentType, byte[] body) {
    return createResponse(
        status, createHeaders(contentType, body.length), Unpooled.wrappedBuffer(body));
  }

  private static FullHttpResponse createResponse(int status, HttpHeaders headers, ByteBuf body) {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(status),
        body,
        headers,
        EmptyHttpHeaders.INSTANCE);
  }

  private static HttpHeaders createHeaders(CharSequence contentType, long bodyBytes) {
    return HEADERS_FACTORY
        .newHeaders()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .add(HttpHeaderNames.CONTENT_LENGTH, bodyBytes);
  }

  static FullHttpResponse createJsonResponse(int status, Object body) {
    return createResponse(status, HttpHeaderValues.APPLICATION_JSON, Json.toBytes(body));
  }

  static FullHttpResponse createValueResponse(LookupResult result, boolean isJson) {
    FullHttpResponse response =
        createResponse(
            result.isPresent() ? 200 : 404,
            isJson && result.isPresent()
                ? HttpHeaderValues.APPLICATION_JSON
                : HttpHeaderValues.APPLICATION_OCTET_STREAM,
            result.isPresent() ? result.value() : EMPTY_BODY);
    response
        .headers()
        .add(VERSION, Long.toString(result.version()))
        .add(BUILD_ID, result.buildId());
    return response;
  }

  /** Returns only the head of the response if {@code document} has several chunks. */
  static HttpResponse createBatchResponse(BatchDocument document) {
    HttpHeaders headers =
        createHeaders(HttpHeaderValues.APPLICATION_JSON, document.getByteCount())
            .add(VERSION, Long.toString(document.version))
            .add(BUILD_ID, document.buildId);
    ByteBuf body = document.findOnlyChunk();
    return body == null
        ? new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers)
        : createResponse(200, headers, body);
  }

  /** Creates an error response whose extra headers are the details of {@code error}. */
  static FullHttpResponse createErrorResponse(HttpException error) {
    FullHttpResponse response =
        createJsonResponse(error.getStatus(), new ErrorBody(error.getCode(), error.getMessage()));
    error.getDetails().forEach(response.headers()::add);
    if (error.getStatus() == 401) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }
}

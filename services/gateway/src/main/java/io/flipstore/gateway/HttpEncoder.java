package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseEncoder;

/** Appends the headers that every final response has, which are encoded only once. */
final class HttpEncoder extends HttpResponseEncoder {
  private static final byte[] COMMON_HEADERS =
      """
      cache-control: no-store\r
      x-content-type-options: nosniff\r
      cross-origin-resource-policy: same-origin\r
      """
          .getBytes(US_ASCII);

  @Override
  protected void encodeHeaders(HttpHeaders headers, ByteBuf out) {
    super.encodeHeaders(headers, out);
    if (!headers.isEmpty()) {
      out.writeBytes(COMMON_HEADERS);
    }
  }
}

package io.flipstore.load.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.load.generator.LoadTarget.ResponseListener;
import io.flipstore.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import java.util.HexFormat;

/** The versioned single-key lookup of each gateway protocol. */
enum GatewayProtocol {
  HTTP {
    @Override
    void addDecoders(ChannelPipeline pipeline) {
      pipeline.addLast(new HttpResponseDecoder(), new HttpObjectAggregator(Limits.MAX_VALUE_BYTES));
    }

    @Override
    void writeRequest(ByteBuf out, String table, byte[] key) {
      String path = "/v1/tables/" + table + "/keys/" + PERCENT_ENCODING.formatHex(key);
      out.writeCharSequence("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n", UTF_8);
    }

    @Override
    boolean tryReportAnswer(Object reply, ResponseListener listener) {
      FullHttpResponse response = (FullHttpResponse) reply;
      String version = response.headers().get("Flipstore-Version");
      if (version != null) {
        boolean isAbsent = response.status().code() == 404;
        listener.onAnswer(
            0, Long.parseLong(version), isAbsent ? null : ByteBufUtil.getBytes(response.content()));
      }
      return version != null;
    }
  },
  REDIS {
    @Override
    void addDecoders(ChannelPipeline pipeline) {
      pipeline.addLast(
          new RedisDecoder(), new RedisBulkStringAggregator(), new RedisArrayAggregator(16, 16));
    }

    @Override
    void writeRequest(ByteBuf out, String table, byte[] key) {
      int length = table.length() + 1 + key.length;
      out.writeCharSequence("*2\r\n$4\r\nVGET\r\n$" + length + "\r\n" + table + ":", UTF_8);
      out.writeBytes(key).writeCharSequence("\r\n", UTF_8);
    }

    @Override
    boolean tryReportAnswer(Object reply, ResponseListener listener) {
      if (reply instanceof ArrayRedisMessage array
          && array.children().getFirst() instanceof IntegerRedisMessage version
          && array.children().getLast() instanceof FullBulkStringRedisMessage value) {
        listener.onAnswer(
            0, version.value(), value.isNull() ? null : ByteBufUtil.getBytes(value.content()));
        return true;
      }
      return false;
    }
  };

  private static final HexFormat PERCENT_ENCODING = HexFormat.of().withPrefix("%");

  abstract void addDecoders(ChannelPipeline pipeline);

  abstract void writeRequest(ByteBuf out, String table, byte[] key);

  /** Returns false if {@code reply} is an error. */
  abstract boolean tryReportAnswer(Object reply, ResponseListener listener);
}

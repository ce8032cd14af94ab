package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.FlipstoreClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringHeaderRedisMessage;
import io.netty.handler.codec.redis.BulkStringRedisContent;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.InlineCommandRedisMessage;
import io.netty.handler.codec.redis.LastBulkStringRedisContent;
import io.netty.handler.codec.redis.RedisCodecException;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Joins the output of Netty's {@code RedisDecoder} into {@link RespCommand}s. Unlike Netty's
 * aggregators, it refuses an oversized command at its header, and skips one that the memory budget
 * has no room for.
 */
final class RespCommandAggregator extends SimpleChannelInboundHandler<RedisMessage> {
  private static final int MAX_WORD_COUNT = FlipstoreClient.MAX_BATCH_KEYS + 2;
  private static final Pattern HTTP_REQUEST_LINE = Pattern.compile("\\S+ \\S+ HTTP/\\d\\.\\d");
  // Splitting a quoted or non-UTF-8 line at spaces would look up a different key.
  private static final Pattern UNSUPPORTED_INLINE_CHARACTER = Pattern.compile("[\"'\\x{FFFD}]");
  private static final byte[] EMPTY_WORD = {};

  private final PartialRequest partialRequest;
  private List<byte[]> words = new ArrayList<>();
  private int missingWordCount;
  private int commandBytes;
  private byte[] word = EMPTY_WORD;
  private int wordLength;
  private boolean isRefused;

  RespCommandAggregator(PartialRequest partialRequest) {
    this.partialRequest = partialRequest;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (PartialRequest.EVICTION_EVENT.equals(event) && partialRequest.isRefusable()) {
      refuseCommand();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
    partialRequest.clearUndecodedBytes();
    switch (message) {
      case ArrayHeaderRedisMessage header when missingWordCount == 0 ->
          startCommand(header.length());
      case BulkStringHeaderRedisMessage header when missingWordCount > 0 -> {
        if (header.bulkStringLength() > Gateway.MAX_REQUEST_BYTES - commandBytes) {
          throw new RedisCodecException("command exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes");
        }
        commandBytes += header.bulkStringLength();
      }
      case FullBulkStringRedisMessage full when full.isNull() ->
          throw new RedisCodecException("null argument");
      case BulkStringRedisContent chunk when missingWordCount > 0 -> {
        appendChunk(chunk.content());
        if (chunk instanceof LastBulkStringRedisContent) {
          finishWord(context);
        }
      }
      case InlineCommandRedisMessage line when missingWordCount == 0 ->
          readInlineCommand(context, line.content());
      default -> throw new RedisCodecException("expected an array of bulk strings");
    }
  }

  private void startCommand(long wordCount) {
    if (wordCount > MAX_WORD_COUNT) {
      throw new RedisCodecException(
          "command has " + wordCount + " words, expected at most " + MAX_WORD_COUNT);
    }
    missingWordCount = (int) Math.max(0, wordCount);
    commandBytes = 0;
    if (missingWordCount > 0) {
      reserveOrRefuse(PartialRequest.ITEM_OVERHEAD_BYTES);
    }
  }

  private boolean reserveOrRefuse(long byteCount) {
    if (!isRefused && !partialRequest.tryReserveBytes(byteCount)) {
      refuseCommand();
    }
    return !isRefused;
  }

  private void refuseCommand() {
    isRefused = true;
    words = new ArrayList<>(0);
    word = EMPTY_WORD;
    wordLength = 0;
    partialRequest.releaseReservation();
  }

  private void finishCommand(ChannelHandlerContext context) {
    RespCommand command = isRefused ? RespCommand.REFUSED : new RespCommand(words);
    isRefused = false;
    words = new ArrayList<>();
    context.fireChannelRead(command);
  }

  private void appendChunk(ByteBuf chunk) {
    int length = chunk.readableBytes();
    if (!reserveOrRefuse(
        (long) PartialRequest.COPY_COUNT * length
            + (wordLength == 0 ? PartialRequest.ITEM_OVERHEAD_BYTES : 0))) {
      return;
    }
    if (wordLength + length > word.length) {
      word = Arrays.copyOf(word, Math.max(wordLength + length, 2 * word.length));
    }
    chunk.getBytes(chunk.readerIndex(), word, wordLength, length);
    wordLength += length;
  }

  private void finishWord(ChannelHandlerContext context) {
    if (!isRefused) {
      words.add(wordLength == word.length ? word : Arrays.copyOf(word, wordLength));
    }
    word = EMPTY_WORD;
    wordLength = 0;
    if (--missingWordCount == 0) {
      finishCommand(context);
    }
  }

  private void readInlineCommand(ChannelHandlerContext context, String line) {
    // A web page can send an HTTP request to this port, with commands in its body.
    if (HTTP_REQUEST_LINE.matcher(line).matches()) {
      throw new RedisCodecException("HTTP request on the Redis protocol port");
    }
    if (UNSUPPORTED_INLINE_CHARACTER.matcher(line).find()) {
      throw new RedisCodecException("an inline command must be UTF-8 without quotes");
    }
    List<byte[]> inlineWords =
        Arrays.stream(line.split("[ \t]+"))
            .filter(text -> !text.isEmpty())
            .map(text -> text.getBytes(UTF_8))
            .toList();
    if (!inlineWords.isEmpty()) {
      words = inlineWords;
      reserveOrRefuse(
          (long) PartialRequest.COPY_COUNT * ByteBufUtil.utf8Bytes(line)
              + (long) PartialRequest.ITEM_OVERHEAD_BYTES * inlineWords.size());
      finishCommand(context);
    }
  }
}

package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decodes {@link RespCommand}s: arrays of bulk strings, and inline commands. It refuses an
 * oversized command at its header, and skips one that the memory budget has no room for. Netty's
 * decoder would pass five messages through the pipeline for each {@code GET}.
 */
final class RespDecoder extends ByteToMessageDecoder {
  private static final int MAX_WORD_COUNT = FlipstoreClient.MAX_BATCH_KEYS + 2;
  private static final int MAX_INLINE_BYTES = 64 << 10;
  private static final int MAX_DIGIT_COUNT = 18;
  private static final int CRLF = ('\r' << 8) | '\n';
  private static final long INCOMPLETE = Long.MIN_VALUE;
  private static final int NO_WORD = -1;
  private static final Pattern HTTP_REQUEST_LINE = Pattern.compile("\\S+ \\S+ HTTP/\\d\\.\\d");
  // Splitting a quoted or non-UTF-8 line at spaces would look up a different key.
  private static final Pattern UNSUPPORTED_INLINE_CHARACTER = Pattern.compile("[\"'\\x{FFFD}]");
  private static final byte[] EMPTY_WORD = {};

  private final PartialRequest partialRequest;
  private List<byte[]> words = new ArrayList<>();
  private int missingWordCount;
  private int commandBytes;

  /** The bytes that the current word lacks before its CRLF, or {@link #NO_WORD} between words. */
  private int missingWordBytes = NO_WORD;

  private byte[] word = EMPTY_WORD;
  private int wordLength;
  private boolean isRefused;
  private boolean hasFailed;

  RespDecoder(PartialRequest partialRequest) {
    this.partialRequest = partialRequest;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (PartialRequest.EVICTION_EVENT.equals(event) && partialRequest.isRefusable()) {
      refuseCommand();
    }
    super.userEventTriggered(context, event);
  }

  /** Decodes at most one command, whose handler must take its reservation before the next. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> commands) {
    if (hasFailed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      while (commands.isEmpty() && input.isReadable() && tryReadPart(input, commands)) {
        partialRequest.clearUndecodedBytes();
      }
    } catch (ProtocolException e) {
      hasFailed = true;
      throw e;
    }
  }

  /** Consumes a line or a part of a word, or returns false if more input is needed. */
  private boolean tryReadPart(ByteBuf input, List<Object> commands) {
    if (missingWordBytes != NO_WORD) {
      return tryReadWord(input, commands);
    }
    byte type = input.getByte(input.readerIndex());
    if (missingWordCount == 0 && type != '*' && "$+-:".indexOf(type) < 0) {
      return tryReadInlineCommand(input, commands);
    }
    if (type != (missingWordCount == 0 ? '*' : '$')) {
      throw new ProtocolException("expected an array of bulk strings");
    }
    long length = readLength(input);
    if (length == INCOMPLETE) {
      return false;
    }
    if (type == '*') {
      startCommand(length);
    } else {
      startWord(length);
    }
    return true;
  }

  /** Consumes a type byte, a decimal number of at least -1 and CRLF, if all have arrived. */
  private static long readLength(ByteBuf input) {
    int startIndex = input.readerIndex() + 1;
    int endIndex = input.writerIndex();
    boolean isNegative = startIndex < endIndex && input.getByte(startIndex) == '-';
    int firstDigitIndex = isNegative ? startIndex + 1 : startIndex;
    long value = 0;
    for (int index = firstDigitIndex; index + 1 < endIndex; index++) {
      int digit = input.getByte(index) - '0';
      if (digit >= 0 && digit <= 9 && index - firstDigitIndex < MAX_DIGIT_COUNT) {
        value = 10 * value + digit;
      } else if (index > firstDigitIndex
          && input.getShort(index) == CRLF
          && (!isNegative || value == 1)) {
        input.readerIndex(index + 2);
        return isNegative ? -1 : value;
      } else {
        throw new ProtocolException("invalid length, expected a decimal number and CRLF");
      }
    }
    return INCOMPLETE;
  }

  private void startCommand(long wordCount) {
    if (wordCount > MAX_WORD_COUNT) {
      throw new ProtocolException(
          "command has " + wordCount + " words, expected at most " + MAX_WORD_COUNT);
    }
    missingWordCount = (int) Math.max(0, wordCount);
    commandBytes = 0;
    if (missingWordCount > 0) {
      reserveOrRefuse(PartialRequest.ITEM_OVERHEAD_BYTES);
    }
  }

  private void startWord(long length) {
    if (length < 0) {
      throw new ProtocolException("null argument");
    }
    if (length > Gateway.MAX_REQUEST_BYTES - commandBytes) {
      throw new ProtocolException("command exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes");
    }
    missingWordBytes = (int) length;
    commandBytes += missingWordBytes;
    if (length == 0) {
      reserveOrRefuse(PartialRequest.ITEM_OVERHEAD_BYTES);
    }
  }

  private boolean tryReadWord(ByteBuf input, List<Object> commands) {
    if (missingWordBytes > 0) {
      int length = Math.min(missingWordBytes, input.readableBytes());
      appendChunk(input, length);
      input.skipBytes(length);
      missingWordBytes -= length;
      return true;
    }
    if (!input.isReadable(2)) {
      return false;
    }
    if (input.readShort() != CRLF) {
      throw new ProtocolException("expected CRLF after a bulk string");
    }
    if (!isRefused) {
      words.add(wordLength == word.length ? word : Arrays.copyOf(word, wordLength));
    }
    word = EMPTY_WORD;
    wordLength = 0;
    missingWordBytes = NO_WORD;
    if (--missingWordCount == 0) {
      finishCommand(commands);
    }
    return true;
  }

  /** The array grows with the input, so that a length alone takes no memory. */
  private void appendChunk(ByteBuf input, int length) {
    if (!reserveOrRefuse(
        (long) PartialRequest.COPY_COUNT * length
            + (wordLength == 0 ? PartialRequest.ITEM_OVERHEAD_BYTES : 0))) {
      return;
    }
    if (wordLength + length > word.length) {
      word = Arrays.copyOf(word, Math.max(wordLength + length, 2 * word.length));
    }
    input.getBytes(input.readerIndex(), word, wordLength, length);
    wordLength += length;
  }

  private boolean tryReadInlineCommand(ByteBuf input, List<Object> commands) {
    int lineBytes = input.bytesBefore((byte) '\n');
    if ((lineBytes < 0 ? input.readableBytes() : lineBytes) > MAX_INLINE_BYTES) {
      throw new ProtocolException("inline command exceeds " + MAX_INLINE_BYTES + " bytes");
    }
    if (lineBytes < 0) {
      return false;
    }
    if (lineBytes == 0 || input.getByte(input.readerIndex() + lineBytes - 1) != '\r') {
      throw new ProtocolException("expected CRLF after an inline command");
    }
    String line = input.toString(input.readerIndex(), lineBytes - 1, UTF_8);
    input.skipBytes(lineBytes + 1);
    // A web page can send an HTTP request to this port, with commands in its body.
    if (HTTP_REQUEST_LINE.matcher(line).matches()) {
      throw new ProtocolException("HTTP request on the Redis protocol port");
    }
    if (UNSUPPORTED_INLINE_CHARACTER.matcher(line).find()) {
      throw new ProtocolException("an inline command must be UTF-8 without quotes");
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
      finishCommand(commands);
    }
    return true;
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

  private void finishCommand(List<Object> commands) {
    commands.add(isRefused ? RespCommand.REFUSED : new RespCommand(words));
    isRefused = false;
    words = new ArrayList<>();
  }
}

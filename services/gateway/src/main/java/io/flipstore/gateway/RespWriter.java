package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes replies in RESP2 or RESP3. Netty's encoder has no RESP3, which current clients request.
 */
final class RespWriter {
  private static final int CRLF = ('\r' << 8) | '\n';
  private static final int MAX_ERROR_LENGTH = 1024;
  private static final int ERRORS_PER_CHUNK = 64;

  private final ReplyOutput output;
  private int protocolVersion = 2;

  RespWriter(ReplyOutput output) {
    this.output = output;
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  void setProtocolVersion(int version) {
    protocolVersion = version;
  }

  void writeStatus(String text) {
    writeLine('+', text);
  }

  void writeOk() {
    writeStatus("OK");
  }

  void writeError(HttpException error) {
    writeLine('-', formatError(error));
  }

  /** Writes an array that has {@code error} as each of its elements. */
  void writeErrorArray(HttpException error, int elementCount) {
    writeArrayHeader(elementCount);
    String line = "-" + formatError(error) + "\r\n";
    output.streamChunks(
        IntStream.range(0, Math.ceilDiv(elementCount, ERRORS_PER_CHUNK))
            .mapToObj(index ->
                line.repeat(Math.min(ERRORS_PER_CHUNK, elementCount - index * ERRORS_PER_CHUNK)))
            .map(lines -> Unpooled.wrappedBuffer(lines.getBytes(US_ASCII)))
            .iterator());
  }

  private static String formatError(HttpException error) {
    String prefix =
        switch (error.getCode()) {
          case "bad_request" -> "ERR";
          case "unauthenticated" -> "NOAUTH";
          case "wrong_type" -> "WRONGTYPE";
          case "forbidden" -> "NOPERM";
          default -> error.getCode().toUpperCase(Locale.ROOT);
        };
    String text = prefix + " " + error.getMessage();
    // The message may quote the request, and a line break would start another reply.
    return text.substring(0, Math.min(text.length(), MAX_ERROR_LENGTH)).replaceAll("[^ -~]", "?");
  }

  void writeInteger(long value) {
    writeLine(':', Long.toString(value));
  }

  void writeArrayHeader(int elementCount) {
    writeLine('*', Integer.toString(elementCount));
  }

  void writeMapHeader(int entryCount) {
    if (protocolVersion == 2) {
      writeArrayHeader(2 * entryCount);
    } else {
      writeLine('%', Integer.toString(entryCount));
    }
  }

  void writeStrings(String... texts) {
    for (String text : texts) {
      writeBytes(text.getBytes(UTF_8));
    }
  }

  /** Writes a bulk string, or nil if {@code value} is null. */
  void writeBytes(byte @Nullable [] value) {
    if (value != null) {
      writeLine('$', Integer.toString(value.length));
      output.writeValue(value);
      output.getBuffer().writeShort(CRLF);
    } else if (protocolVersion == 2) {
      writeLine('$', "-1");
    } else {
      writeLine('_', "");
    }
  }

  private void writeLine(char type, String text) {
    ByteBuf buffer = output.getBuffer();
    buffer.writeByte(type).writeCharSequence(text, US_ASCII);
    buffer.writeShort(CRLF);
  }
}

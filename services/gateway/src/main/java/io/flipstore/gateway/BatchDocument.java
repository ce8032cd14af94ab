package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.flipstore.client.LookupResult;
import io.flipstore.gateway.ResultDocument.Encoding;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of a {@link ResultDocument}, in chunks. A whole document may take six times the memory
 * of its values, and Jackson's generator cannot pause inside a string.
 */
final class BatchDocument {
  private static final int CHUNK_BYTES = 64 << 10;

  /** A multiple of 3, so that only the last piece of a Base64 value has padding. */
  private static final int PIECE_BYTES = 12 << 10;

  final long version;
  final String buildId;
  private final String table;
  private final String labelName;
  private final List<String> keys;
  private final List<LookupResult> results;
  private final BitSet base64Indexes = new BitSet();
  private final long byteCount;
  private final @Nullable ByteBuf onlyChunk;

  /** Measures the document of a non-empty batch, which takes time in proportion to its size. */
  BatchDocument(String table, List<String> keys, List<LookupResult> results, Encoding encoding) {
    this(table, "key", keys, results, encoding);
  }

  /** Each result has its element of {@code keys} as the member {@code labelName}. */
  BatchDocument(
      String table,
      String labelName,
      List<String> keys,
      List<LookupResult> results,
      Encoding encoding) {
    this.labelName = labelName;
    this.table = table;
    this.keys = keys;
    this.results = results;
    version = results.getFirst().version();
    buildId = results.getFirst().buildId();
    for (int index = 0; index < results.size(); index++) {
      byte[] value = results.get(index).valueOrNull();
      base64Indexes.set(index, value != null && !encoding.keepsAsText(value));
    }
    Encoder encoder = new Encoder();
    ByteBuf chunk = Unpooled.buffer();
    encoder.fillChunk(chunk);
    onlyChunk = encoder.hasNext() ? null : chunk;
    long totalBytes = chunk.readableBytes();
    while (encoder.hasNext()) {
      encoder.fillChunk(chunk.clear());
      totalBytes += chunk.readableBytes();
    }
    byteCount = totalBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the whole document if it is one chunk, and otherwise null. */
  @Nullable ByteBuf findOnlyChunk() {
    return onlyChunk;
  }

  /** Returns the body of an HTTP response, each part of which is encoded when it is requested. */
  Iterator<HttpContent> streamContent() {
    return new Encoder();
  }

  private final class Encoder implements Iterator<HttpContent> {
    /** The result to write next; -1 before the document's head. */
    private int index = -1;

    /** The bytes of the current value that have been written; -1 before its key. */
    private int valueOffset = -1;

    @Override
    public boolean hasNext() {
      return index < keys.size();
    }

    @Override
    public HttpContent next() {
      ByteBuf chunk = Unpooled.buffer(CHUNK_BYTES + 2 * PIECE_BYTES);
      fillChunk(chunk);
      return hasNext() ? new DefaultHttpContent(chunk) : new DefaultLastHttpContent(chunk);
    }

    void fillChunk(ByteBuf chunk) {
      if (index < 0) {
        writeAscii(chunk, "{\"table\":\"");
        writeEscaped(chunk, table);
        writeAscii(chunk, "\",\"version\":" + version + ",\"results\":[");
        index = 0;
      }
      while (hasNext() && chunk.readableBytes() < CHUNK_BYTES) {
        byte[] value = results.get(index).valueOrNull();
        if (valueOffset < 0) {
          writeAscii(chunk, "{\"");
          writeAscii(chunk, labelName);
          writeAscii(chunk, "\":\"");
          writeEscaped(chunk, keys.get(index));
          writeAscii(chunk, value == null ? "\",\"value\":null" : "\",\"value\":\"");
          valueOffset = 0;
        }
        if (value != null) {
          writePiece(chunk, value);
          if (valueOffset < value.length) {
            continue;
          }
          writeAscii(chunk, base64Indexes.get(index) ? "\",\"encoding\":\"base64\"" : "\"");
        }
        valueOffset = -1;
        index++;
        writeAscii(chunk, hasNext() ? "}," : "}]}");
      }
    }

    private void writePiece(ByteBuf chunk, byte[] value) {
      int endOffset = Math.min(value.length, valueOffset + PIECE_BYTES);
      if (base64Indexes.get(index)) {
        chunk.writeBytes(
            Base64.getEncoder()
                .encode(ByteBuffer.wrap(value, valueOffset, endOffset - valueOffset)));
      } else {
        // A piece must not end before a continuation byte of UTF-8.
        while (endOffset < value.length && (value[endOffset] & 0xC0) == 0x80) {
          endOffset--;
        }
        writeEscaped(chunk, new String(value, valueOffset, endOffset - valueOffset, UTF_8));
      }
      valueOffset = endOffset;
    }
  }

  private static void writeEscaped(ByteBuf chunk, String text) {
    chunk.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
  }

  private static void writeAscii(ByteBuf chunk, String text) {
    ByteBufUtil.writeAscii(chunk, text);
  }
}

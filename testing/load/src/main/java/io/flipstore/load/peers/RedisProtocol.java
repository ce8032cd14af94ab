package io.flipstore.load.peers;

import io.flipstore.load.data.GeneratedTable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;

/** Sends GET commands to a server of the Redis protocol. */
public record RedisProtocol(GeneratedTable table) implements PeerProtocol {
  private static final int RECORDS_PER_COMMAND = 1000;

  /** Writes the MSET commands that store the table, as input for {@code valkey-cli --pipe}. */
  public void writeRecords(OutputStream stream) throws IOException {
    ByteBuf out = Unpooled.buffer();
    for (long first = 0; first < table.getRecordCount(); first += RECORDS_PER_COMMAND) {
      long count = Math.min(RECORDS_PER_COMMAND, table.getRecordCount() - first);
      ByteBufUtil.writeAscii(out.clear(), "*" + (2 * count + 1) + "\r\n$4\r\nMSET\r\n");
      for (long recordIndex = first; recordIndex < first + count; recordIndex++) {
        long keyIndex = table.getKeyIndex(recordIndex, GENERATION);
        writeBulkString(out, table.getKey(keyIndex));
        writeBulkString(out, table.getValue(keyIndex, GENERATION));
      }
      out.readBytes(stream, out.readableBytes());
    }
    stream.flush();
  }

  @Override
  public void writeRequest(ByteBuf out, int requestIndex, long keyIndex) {
    ByteBufUtil.writeAscii(out, "*2\r\n$3\r\nGET\r\n");
    writeBulkString(out, table.getKey(keyIndex));
  }

  @Override
  public int readReply(ByteBuf in, long[] keyIndexes, int replyIndex) {
    ByteBuf expected = Unpooled.buffer();
    if (table.isPresent(keyIndexes[replyIndex], GENERATION)) {
      writeBulkString(expected, table.getValue(keyIndexes[replyIndex], GENERATION));
    } else {
      ByteBufUtil.writeAscii(expected, "$-1\r\n");
    }
    return PeerProtocol.readExpectedBytes(in, expected) ? replyIndex : INCOMPLETE;
  }

  private static void writeBulkString(ByteBuf out, byte[] bytes) {
    ByteBufUtil.writeAscii(out, "$" + bytes.length + "\r\n");
    ByteBufUtil.writeAscii(out.writeBytes(bytes), "\r\n");
  }
}

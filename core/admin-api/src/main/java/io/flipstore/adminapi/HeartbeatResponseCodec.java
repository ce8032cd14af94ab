package io.flipstore.adminapi;

import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.http.Exchange;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of a heartbeat's response. Routing updates, which reach megabytes and go to every
 * server, are sent as they are instead of inside the JSON.
 *
 * <pre>
 * int32 part count | int32 length | JSON without the updates | int32 length | update | ...
 * </pre>
 */
public final class HeartbeatResponseCodec {

  private static final int BUFFER_BYTES = 16 << 10;

  private HeartbeatResponseCodec() {}

  public static void sendResponse(Exchange exchange, HeartbeatResponse response)
      throws IOException {
    List<byte[]> parts = new ArrayList<>(response.routingUpdates());
    parts.addFirst(Json.toBytes(replaceUpdates(response, List.of())));
    long length =
        Integer.BYTES * (1L + parts.size()) + parts.stream().mapToLong(part -> part.length).sum();
    OutputStream body = exchange.startResponse(200, "application/octet-stream", length);
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(body, BUFFER_BYTES));
    output.writeInt(parts.size());
    for (byte[] part : parts) {
      output.writeInt(part.length);
      Exchange.writeInChunks(output, part);
    }
    output.flush();
  }

  public static HeartbeatResponse decodeResponse(byte[] body) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(body));
    int partCount = input.readInt();
    HeartbeatResponse response = Json.parse(readPart(input), HeartbeatResponse.class);
    List<byte[]> updates = new ArrayList<>();
    for (int index = 1; index < partCount; index++) {
      updates.add(readPart(input));
    }
    return replaceUpdates(response, updates);
  }

  private static byte[] readPart(DataInputStream input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > input.available()) {
      throw new IOException(
          "A part has length " + length + ", but " + input.available() + " bytes remain");
    }
    byte[] part = new byte[length];
    input.readFully(part);
    return part;
  }

  private static HeartbeatResponse replaceUpdates(
      HeartbeatResponse response, List<byte[]> updates) {
    return new HeartbeatResponse(
        response.rejection(),
        updates,
        response.leases(),
        response.usesTransferTurns(),
        response.nextHeartbeatDelayMillis(),
        response.ticketKeys(),
        response.rateShares());
  }
}

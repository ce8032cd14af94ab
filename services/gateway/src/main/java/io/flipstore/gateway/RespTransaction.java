package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands between MULTI and EXEC. Every command is acknowledged and counted, even after a
 * failure, because clients pair the elements of EXEC's reply with the commands that they sent.
 */
final class RespTransaction {
  private final MemoryAccount memory;
  private List<RespCommand> commands = new ArrayList<>();
  private int commandCount;
  private long requestBytes;
  private long reservedBytes;
  private @Nullable HttpException failure;

  RespTransaction(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Queues {@code command}, whose memory is {@code commandBytes}, or fails the transaction. */
  void addCommand(RespCommand command, long commandBytes) {
    commandCount = Math.incrementExact(commandCount);
    requestBytes += command.countBytes();
    if (failure != null) {
      return;
    }
    if (requestBytes > Gateway.MAX_REQUEST_BYTES) {
      setFailure(
          HttpException.createBadRequest(
              "transaction exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes"));
    } else if (command.isRefused()
        || !memory.tryReserveForRequest(commandBytes, reservedBytes + commandBytes)) {
      setFailure(MemoryAccount.createOverloadError());
    } else {
      reservedBytes += commandBytes;
      commands.add(command);
    }
  }

  int getCommandCount() {
    return commandCount;
  }

  long getRequestBytes() {
    return requestBytes;
  }

  /** Returns the commands, or throws the transaction's failure. */
  List<RespCommand> getCommands() {
    if (failure != null) {
      throw failure;
    }
    return commands;
  }

  boolean isRefusable() {
    return reservedBytes > MemoryAccount.GUARANTEED_BYTES;
  }

  /** Drops the commands, and makes EXEC fail with the first {@code error}. */
  void setFailure(HttpException error) {
    if (failure == null) {
      failure = error;
    }
    commands = List.of();
    memory.releaseBytes(takeReservation());
  }

  /** Returns the reserved bytes, which the caller must release. */
  long takeReservation() {
    long byteCount = reservedBytes;
    reservedBytes = 0;
    return byteCount;
  }
}

package io.flipstore.gateway;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.runtime.http.HttpException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves one Redis protocol connection: dispatches commands and groups those of a transaction. */
final class RespHandler extends SimpleChannelInboundHandler<RespCommand> {
  private static final Set<String> UNAUTHENTICATED_COMMANDS = Set.of("AUTH", "HELLO", "QUIT");
  private static final Set<String> WRITE_COMMANDS =
      Set.of(
          """
          APPEND BITFIELD BITOP BLMOVE BLPOP BRPOP COPY DECR DECRBY DEL EXPIRE EXPIREAT FLUSHALL
          FLUSHDB GEOADD GETDEL GETEX GETSET HDEL HINCRBY HINCRBYFLOAT HMSET HSET HSETNX INCR INCRBY
          INCRBYFLOAT LINSERT LMOVE LPOP LPUSH LPUSHX LREM LSET LTRIM MIGRATE MOVE MSET MSETNX
          PERSIST PEXPIRE PEXPIREAT PFADD PFMERGE PSETEX RENAME RENAMENX RESTORE RPOP RPOPLPUSH
          RPUSH RPUSHX SADD SET SETBIT SETEX SETNX SETRANGE SMOVE SPOP SREM SWAPDB UNLINK XADD XDEL
          XTRIM ZADD ZINCRBY ZPOPMAX ZPOPMIN ZREM
          """
              .split("\\s+"));

  private final ReplyQueue queue;
  private final Session session;
  private final RespWriter writer;
  private final RespLookupCommands lookupCommands;
  private final RespConnectionCommands connectionCommands;

  /** The commands since MULTI, or null outside a transaction. */
  private @Nullable RespTransaction transaction;

  /** Until its first MULTI or EXEC, a connection may continue the transaction of an earlier one. */
  private boolean mayContinueTransaction = true;

  RespHandler(Backend backend, ReplyQueue queue, Session session) {
    this.queue = queue;
    this.session = session;
    writer = new RespWriter(queue.output);
    lookupCommands = new RespLookupCommands(backend, session, writer);
    connectionCommands = new RespConnectionCommands(session, writer);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RespCommand command) {
    String name = command.isRefused() ? "" : command.getKeyword(0);
    long commandBytes = queue.partialRequest.takeReservation();
    Reply reply;
    if (transaction == null || name.equals("MULTI")) {
      reply = createReply(name, command);
      if (transaction != null && !reply.hasFailed()) {
        reply = createStatusReply("OK");
      }
      reply.reservedBytes = commandBytes;
    } else {
      queue.memory.releaseBytes(commandBytes);
      reply = continueTransaction(transaction, name, command, commandBytes);
    }
    queue.partialRequest.setInTransaction(transaction != null);
    queue.addReply(reply);
    if (name.equals("QUIT")) {
      queue.closeAfterReplies();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof ProtocolException cause) {
      Reply reply = new Reply(0, writer::writeError);
      reply.setFailure(new IllegalArgumentException("Protocol error: " + cause.getMessage()));
      queue.addReply(reply);
      queue.closeAfterReplies();
    } else {
      context.fireExceptionCaught(failure);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (PartialRequest.EVICTION_EVENT.equals(event)
        && transaction != null
        && transaction.isRefusable()) {
      transaction.setFailure(MemoryAccount.createOverloadError());
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardTransaction();
  }

  private Reply createReply(String name, RespCommand command) {
    // After a reconnect, Lettuce sends the rest of an open transaction without MULTI. Each command
    // that gets no element of EXEC's reply then completes with null. Surplus elements are harmless.
    boolean needsErrorArray = name.equals("EXEC") && mayContinueTransaction;
    mayContinueTransaction &= !name.equals("MULTI") && !name.equals("EXEC");
    Reply reply =
        new Reply(
            command.countBytes(),
            needsErrorArray
                ? error -> writer.writeErrorArray(error, FlipstoreClient.MAX_BATCH_KEYS)
                : writer::writeError);
    try {
      if (!UNAUTHENTICATED_COMMANDS.contains(name)) {
        session.requireAuthentication();
      }
      if (command.isRefused()) {
        throw MemoryAccount.createOverloadError();
      }
      reply.setResultWriter(
          switch (name) {
            case "MULTI" -> beginTransaction();
            case "EXEC", "DISCARD" -> throw new IllegalArgumentException(name + " without MULTI");
            default -> prepareCommand(name, command, reply);
          });
    } catch (HttpException | IllegalArgumentException e) {
      reply.setFailure(e);
    }
    return reply;
  }

  private Runnable beginTransaction() {
    if (transaction != null) {
      throw new IllegalArgumentException("MULTI calls can not be nested");
    }
    transaction = new RespTransaction(queue.memory);
    return writer::writeOk;
  }

  private void discardTransaction() {
    if (transaction != null) {
      queue.memory.releaseBytes(transaction.takeReservation());
      transaction = null;
    }
  }

  private Reply continueTransaction(
      RespTransaction open, String name, RespCommand command, long commandBytes) {
    if (!session.isAuthenticated() && !UNAUTHENTICATED_COMMANDS.contains(name)) {
      open.setFailure(session.createAuthenticationError());
    }
    return switch (name) {
      case "EXEC" -> {
        transaction = null;
        yield executeTransaction(open);
      }
      case "DISCARD", "QUIT" -> {
        discardTransaction();
        yield createStatusReply("OK");
      }
      default -> {
        open.addCommand(command, commandBytes + PartialRequest.ITEM_OVERHEAD_BYTES);
        yield createStatusReply("QUEUED");
      }
    };
  }

  /** The status is sent even if the gateway refuses all requests, since EXEC then reports that. */
  private Reply createStatusReply(String status) {
    Reply reply = new Reply(0, _ -> writer.writeStatus(status));
    reply.setResultWriter(() -> writer.writeStatus(status));
    return reply;
  }

  /**
   * A failure is the reply to each command. After a single error for all of them, Lettuce completes
   * the commands with null, which means that their keys are absent.
   */
  private Reply executeTransaction(RespTransaction ended) {
    int commandCount = ended.getCommandCount();
    Reply reply =
        new Reply(
            ended.getRequestBytes(),
            commandCount == 0
                ? writer::writeError
                : error -> writer.writeErrorArray(error, commandCount));
    reply.reservedBytes = ended.takeReservation();
    try {
      // One reply holds all keys, so the transaction reads one version of each dataset.
      List<Runnable> writers =
          ended.getCommands().stream()
              .map(queued -> prepareCommand(queued.getKeyword(0), queued, reply))
              .toList();
      reply.setResultWriter(() -> {
        writer.writeArrayHeader(writers.size());
        writers.forEach(Runnable::run);
      });
    } catch (HttpException | IllegalArgumentException e) {
      reply.setFailure(e);
    }
    return reply;
  }

  private Runnable prepareCommand(String name, RespCommand command, Reply reply) {
    Runnable resultWriter = lookupCommands.prepareCommand(name, command, reply);
    if (resultWriter == null) {
      resultWriter = connectionCommands.prepareCommand(name, command);
    }
    if (resultWriter != null) {
      return resultWriter;
    }
    if (WRITE_COMMANDS.contains(name)) {
      throw new HttpException(
          405, "readonly", "Tables are read only; publish a new version instead");
    }
    throw new IllegalArgumentException("unknown command '" + command.getText(0) + "'");
  }
}

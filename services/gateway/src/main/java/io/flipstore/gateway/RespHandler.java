package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.RedisCodecException;
import java.util.ArrayList;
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
  private @Nullable List<RespCommand> transaction;

  private long transactionBytes;

  RespHandler(Backend backend, ReplyQueue queue, Session session) {
    this.queue = queue;
    this.session = session;
    writer = new RespWriter(queue);
    lookupCommands = new RespLookupCommands(backend, session, writer);
    connectionCommands = new RespConnectionCommands(session, writer);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RespCommand command) {
    String name = command.getKeyword(0);
    long requestBytes = command.countBytes() + (name.equals("EXEC") ? transactionBytes : 0);
    Reply reply = new Reply(requestBytes, writer::writeError);
    try {
      if (!session.isAuthenticated() && !UNAUTHENTICATED_COMMANDS.contains(name)) {
        session.requireAuthentication();
      }
      reply.setResultWriter(
          transaction == null
              ? prepareOutsideTransaction(name, command, reply)
              : prepareInTransaction(name, command, reply, transaction));
    } catch (HttpException | IllegalArgumentException e) {
      reply.setFailure(e);
    }
    queue.addReply(reply);
    if (name.equals("QUIT")) {
      queue.closeAfterReplies();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = failure instanceof RedisCodecException ? failure : failure.getCause();
    if (cause instanceof RedisCodecException) {
      Reply reply = new Reply(0, writer::writeError);
      reply.setFailure(new IllegalArgumentException("Protocol error: " + cause.getMessage()));
      queue.addReply(reply);
      queue.closeAfterReplies();
    } else {
      context.fireExceptionCaught(failure);
    }
  }

  private Runnable prepareOutsideTransaction(String name, RespCommand command, Reply reply) {
    return switch (name) {
      case "MULTI" -> {
        transaction = new ArrayList<>();
        transactionBytes = 0;
        yield writer::writeOk;
      }
      case "EXEC", "DISCARD" -> throw new IllegalArgumentException(name + " without MULTI");
      default -> prepareCommand(name, command, reply);
    };
  }

  private Runnable prepareInTransaction(
      String name, RespCommand command, Reply reply, List<RespCommand> commands) {
    return switch (name) {
      case "MULTI" -> throw new IllegalArgumentException("MULTI calls can not be nested");
      case "DISCARD", "QUIT" -> {
        transaction = null;
        yield writer::writeOk;
      }
      case "EXEC" -> {
        transaction = null;
        // One reply holds all keys, so the transaction reads one version of each dataset.
        List<Runnable> writers =
            commands.stream()
                .map(queued -> prepareCommand(queued.getKeyword(0), queued, reply))
                .toList();
        yield () -> {
          writer.writeArrayHeader(writers.size());
          writers.forEach(Runnable::run);
        };
      }
      default -> {
        transactionBytes += command.countBytes();
        if (transactionBytes > Gateway.MAX_REQUEST_BYTES) {
          throw new RedisCodecException(
              "transaction exceeds " + Gateway.MAX_REQUEST_BYTES + " bytes");
        }
        commands.add(command);
        yield () -> writer.writeStatus("QUEUED");
      }
    };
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

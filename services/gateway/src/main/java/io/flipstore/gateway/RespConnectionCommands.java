package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The Redis commands that clients and tools send to set up, inspect and end a connection. */
final class RespConnectionCommands {
  /** Clients choose their handshake by this number. */
  private static final String REDIS_VERSION = "7.2.0";

  /** A connection keeps its name outside the memory budget. */
  private static final int MAX_CLIENT_NAME_BYTES = 1024;

  private static final String INFO =
      String.join(
          "\r\n",
          "# Server",
          "server_name:flipstore",
          "redis_version:" + REDIS_VERSION,
          "redis_mode:standalone",
          "loading:0",
          "role:master",
          "cluster_enabled:0",
          "");
  private static final Map<String, String> CONFIG_PARAMETERS =
      Map.of("save", "", "appendonly", "no", "databases", "1");
  private static final AtomicLong LAST_CONNECTION_ID = new AtomicLong();

  private final Session session;
  private final RespWriter writer;
  private final long connectionId = LAST_CONNECTION_ID.incrementAndGet();
  private byte @Nullable [] clientName;

  RespConnectionCommands(Session session, RespWriter writer) {
    this.session = session;
    this.writer = writer;
  }

  /** Runs the command and returns the writer of its result, or null if {@code name} is unknown. */
  @Nullable Runnable prepareCommand(String name, RespCommand command) {
    return switch (name) {
      case "PING" ->
          command.getArgumentCount() == 0 ? () -> writer.writeStatus("PONG") : prepareEcho(command);
      case "ECHO" -> prepareEcho(command);
      case "HELLO" -> prepareHello(command);
      case "AUTH" -> {
        command.requireArguments(1, 2);
        authenticateToken(command.getText(command.getArgumentCount()));
        yield writer::writeOk;
      }
      case "SELECT" -> {
        command.requireArguments(1, 1);
        if (!command.getText(1).equals("0")) {
          throw new IllegalArgumentException("DB index is out of range");
        }
        yield writer::writeOk;
      }
      case "CLIENT" -> prepareClient(command);
      case "CONFIG" -> prepareConfig(command);
      case "INFO" -> () -> writer.writeStrings(INFO);
      case "COMMAND" -> command.getArgumentCount() == 0 ? () -> writer.writeArrayHeader(0) : null;
      case "READONLY", "QUIT" -> writer::writeOk;
      default -> null;
    };
  }

  private Runnable prepareEcho(RespCommand command) {
    command.requireArguments(1, 1);
    return () -> writer.writeBytes(command.words().get(1));
  }

  private Runnable prepareHello(RespCommand command) {
    int argumentCount = command.getArgumentCount();
    if (argumentCount > 0 && !command.getText(1).matches("[23]")) {
      throw new HttpException(400, "noproto", "unsupported protocol version");
    }
    int index = 2;
    while (index <= argumentCount) {
      String option = command.getKeyword(index);
      if (option.equals("AUTH") && index + 2 <= argumentCount) {
        authenticateToken(command.getText(index + 2));
        index += 3;
      } else if (option.equals("SETNAME") && index + 1 <= argumentCount) {
        setClientName(command.words().get(index + 1));
        index += 2;
      } else {
        throw new IllegalArgumentException("syntax error in HELLO options");
      }
    }
    session.requireAuthentication();
    return () -> {
      if (argumentCount > 0) {
        writer.setProtocolVersion(Integer.parseInt(command.getText(1)));
      }
      writer.writeMapHeader(7);
      writer.writeStrings("server", "flipstore", "version", REDIS_VERSION, "proto");
      writer.writeInteger(writer.getProtocolVersion());
      writer.writeStrings("id");
      writer.writeInteger(connectionId);
      writer.writeStrings("mode", "standalone", "role", "master", "modules");
      writer.writeArrayHeader(0);
    };
  }

  private Runnable prepareClient(RespCommand command) {
    command.requireArguments(1, Integer.MAX_VALUE);
    return switch (command.getKeyword(1)) {
      case "SETNAME" -> {
        command.requireArguments(2, 2);
        setClientName(command.words().get(2));
        yield writer::writeOk;
      }
      case "GETNAME" -> {
        byte[] name = clientName;
        yield () -> writer.writeBytes(name);
      }
      case "ID" -> () -> writer.writeInteger(connectionId);
      case "SETINFO", "NO-EVICT", "NO-TOUCH" -> writer::writeOk;
      default -> throw createUnknownSubcommand(command);
    };
  }

  private Runnable prepareConfig(RespCommand command) {
    command.requireArguments(2, Integer.MAX_VALUE);
    if (!command.getKeyword(1).equals("GET")) {
      throw createUnknownSubcommand(command);
    }
    List<Map.Entry<String, String>> matches =
        CONFIG_PARAMETERS.entrySet().stream()
            .filter(entry ->
                IntStream.rangeClosed(2, command.getArgumentCount())
                    .anyMatch(index -> command.getText(index).equals(entry.getKey())))
            .toList();
    return () -> {
      writer.writeMapHeader(matches.size());
      matches.forEach(entry -> writer.writeStrings(entry.getKey(), entry.getValue()));
    };
  }

  private void setClientName(byte[] name) {
    if (name.length > MAX_CLIENT_NAME_BYTES) {
      throw new IllegalArgumentException(
          "client name has " + name.length + " bytes, expected at most " + MAX_CLIENT_NAME_BYTES);
    }
    clientName = name;
  }

  private void authenticateToken(String token) {
    session.setToken(token);
    if (!session.isAuthenticated()) {
      throw new HttpException(401, "wrongpass", "The token is unknown or revoked");
    }
  }

  private static IllegalArgumentException createUnknownSubcommand(RespCommand command) {
    return new IllegalArgumentException("unknown subcommand '" + command.getText(1) + "'");
  }
}

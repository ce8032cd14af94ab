package io.flipstore.promisecheck.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.promisecheck.cluster.Http;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.cluster.Role;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.load.Operation.Kind;
import io.flipstore.promisecheck.load.Operation.Request;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** Lookups on one connection to a gateway's Redis port. Not thread-safe. */
final class RedisOperations {
  private final Http http;
  private final Node gateway;
  private @Nullable Connection connection;

  RedisOperations(Http http, Node gateway) {
    this.http = http;
    this.gateway = gateway;
  }

  /** Returns the operations that accept a version token. */
  List<Operation> listVersionedOperations() {
    return List.of(
        new Operation("VGET", Kind.SINGLE_KEY, this::sendPipeline),
        new Operation("VGET pipeline", Kind.PIPELINE, this::sendPipeline),
        new Operation("VMGET", Kind.BATCH, this::sendVersionedBatch),
        new Operation("MULTI", Kind.BATCH, this::sendTransaction));
  }

  List<Operation> listOperations() {
    return Stream.concat(
            listVersionedOperations().stream(),
            Stream.of(new Operation("MGET", Kind.BATCH, this::sendBatch)))
        .toList();
  }

  List<Answer> sendPipeline(Request request) throws IOException {
    return parsePairs(request, sendCommands(createGets(request)));
  }

  List<Answer> sendTransaction(Request request) throws IOException {
    List<List<String>> commands = new ArrayList<>(createGets(request));
    commands.addFirst(List.of("MULTI"));
    commands.addLast(List.of("EXEC"));
    List<?> replies = (List<?>) sendCommands(commands).getLast();
    throwFirstError(replies);
    return parsePairs(request, replies);
  }

  List<Answer> sendVersionedBatch(Request request) throws IOException {
    List<?> reply = sendWithKeys(request, "VMGET", Long.toString(request.minVersion()));
    return request.createAnswers(
        reply.subList(1, reply.size()), _ -> (Long) reply.getFirst(), RedisOperations::decodeValue);
  }

  List<Answer> sendBatch(Request request) throws IOException {
    return request.createAnswers(
        sendWithKeys(request, "MGET"), _ -> Answer.NO_VERSION, RedisOperations::decodeValue);
  }

  List<Answer> sendExactGet(Request request, long version) throws IOException {
    return request.createAnswers(
        sendCommands(
            streamKeys(request).map(key -> List.of("GETAT", Long.toString(version), key)).toList()),
        _ -> version,
        RedisOperations::decodeValue);
  }

  List<Answer> sendExactBatch(Request request, long version) throws IOException {
    return request.createAnswers(
        sendWithKeys(request, "MGETAT", Long.toString(version)),
        _ -> version,
        RedisOperations::decodeValue);
  }

  private List<?> sendWithKeys(Request request, String... prefix) throws IOException {
    return (List<?>)
        sendCommands(List.of(Stream.concat(Stream.of(prefix), streamKeys(request)).toList()))
            .getFirst();
  }

  private List<Object> sendCommands(List<List<String>> commands) throws IOException {
    try {
      if (connection == null) {
        connection =
            new Connection(
                this::openSocket,
                DefaultJedisClientConfig.builder()
                    .password(http.hasTls() ? http.token() : null)
                    .build());
      }
      for (List<String> command : commands) {
        connection.sendCommand(
            () -> command.getFirst().getBytes(UTF_8),
            command.stream().skip(1).toArray(String[]::new));
      }
      List<Object> replies = connection.getMany(commands.size());
      throwFirstError(replies);
      return replies;
    } catch (JedisConnectionException e) {
      connection = null;
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).toString(), e);
    }
  }

  private static void throwFirstError(List<?> replies) throws IOException {
    for (Object reply : replies) {
      if (reply instanceof JedisDataException error) {
        throw new IOException(error.getMessage(), error);
      }
    }
  }

  private Socket openSocket() {
    try {
      return http.openSocket(gateway, Role.REDIS_PORT);
    } catch (IOException e) {
      throw new JedisConnectionException(e);
    }
  }

  private static Stream<String> streamKeys(Request request) {
    return IntStream.range(0, request.keys().size())
        .mapToObj(index -> request.getTable(index) + ":" + request.keys().get(index));
  }

  private static List<List<String>> createGets(Request request) {
    return streamKeys(request)
        .map(key -> List.of("VGET", key, Long.toString(request.minVersion())))
        .toList();
  }

  private static List<Answer> parsePairs(Request request, List<?> pairs) {
    return request.createAnswers(
        pairs,
        pair -> (Long) ((List<?>) pair).getFirst(),
        pair -> decodeValue(((List<?>) pair).getLast()));
  }

  private static @Nullable String decodeValue(@Nullable Object value) {
    return value == null ? null : new String((byte[]) value, UTF_8);
  }
}

package io.flipstore.gateway;

import static io.flipstore.client.FlipstoreClient.MAX_BATCH_KEYS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flipstore.client.LookupResult;
import io.flipstore.protocol.fields.FieldSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Redis commands that read keys, which have the form {@code table:key}. */
record RespLookupCommands(Backend backend, Session session, RespWriter writer) {
  /**
   * Adds the command's keys to {@code reply} and returns the writer of its result, or returns null
   * if {@code name} is not a lookup command.
   */
  @Nullable Runnable prepareCommand(String name, RespCommand command, Reply reply) {
    return switch (name) {
      case "GET" -> {
        command.requireArguments(1, 1);
        Supplier<LookupResult> result =
            addKey(reply, command.words().get(1), backend.parseMinVersion(null));
        yield () -> writer.writeBytes(result.get().valueOrNull());
      }
      case "MGET" -> prepareArray(addKeys(reply, command, 1, backend.parseMinVersion(null)));
      case "GETAT" -> {
        command.requireArguments(2, 2);
        Supplier<LookupResult> result =
            addKey(reply, command.words().get(2), Backend.parseExactVersion(command.getText(1)));
        yield () -> writer.writeBytes(result.get().valueOrNull());
      }
      case "MGETAT" -> {
        command.requireArguments(2, Integer.MAX_VALUE);
        yield prepareArray(
            addKeys(reply, command, 2, Backend.parseExactVersion(command.getText(1))));
      }
      case "EXISTS" -> {
        List<Supplier<LookupResult>> results =
            addKeys(reply, command, 1, backend.parseMinVersion(null));
        yield () ->
            writer.writeInteger(
                results.stream().filter(result -> result.get().isPresent()).count());
      }
      case "VGET" -> {
        command.requireArguments(1, 2);
        VersionRange versions =
            backend.parseMinVersion(command.getArgumentCount() == 2 ? command.getText(2) : null);
        Supplier<LookupResult> result = addKey(reply, command.words().get(1), versions);
        yield () -> writeVersionedValues(List.of(result));
      }
      case "VMGET" -> {
        command.requireArguments(2, Integer.MAX_VALUE);
        if (command.words().stream()
                .skip(2)
                .map(RespLookupCommands::parseTable)
                .distinct()
                .map(backend.client()::getDataset)
                .distinct()
                .count()
            > 1) {
          throw new IllegalArgumentException("all keys of VMGET must be in one table or dataset");
        }
        List<Supplier<LookupResult>> results =
            addKeys(reply, command, 2, backend.parseMinVersion(command.getText(1)));
        yield () -> writeVersionedValues(results);
      }
      case "HGET", "HMGET" -> {
        boolean isArray = name.equals("HMGET");
        command.requireArguments(2, isArray ? Integer.MAX_VALUE : 2);
        FieldSelection fields =
            FieldSelection.of(command.words().subList(2, command.words().size()));
        Supplier<LookupResult> result =
            addKey(reply, command.words().get(1), backend.parseMinVersion(null), fields);
        yield () -> new RespHashWriter(writer).writeFields(result.get(), fields, isArray);
      }
      case "HGETALL" -> {
        command.requireArguments(1, 1);
        Supplier<LookupResult> result =
            addKey(reply, command.words().get(1), backend.parseMinVersion(null));
        yield () -> new RespHashWriter(writer).writeAllFields(result.get());
      }
      case "CHAIN" -> {
        command.requireArguments(2, Integer.MAX_VALUE);
        yield prepareChain(reply, command, 1, backend.parseMinVersion(null));
      }
      case "VCHAIN" -> {
        command.requireArguments(3, Integer.MAX_VALUE);
        yield prepareChain(reply, command, 2, backend.parseMinVersion(command.getText(1)));
      }
      default -> null;
    };
  }

  private Runnable prepareChain(
      Reply reply, RespCommand command, int keyIndex, VersionRange versions) {
    byte[] word = command.words().get(keyIndex);
    List<String> tables = new ArrayList<>(List.of(parseTable(word)));
    for (int index = keyIndex + 1; index < command.words().size(); index++) {
      tables.add(command.getText(index));
    }
    tables.forEach(session::requireReadRight);
    reply.caller = session.getCaller();
    Supplier<List<LookupResult>> results =
        reply.addChain(tables, parseKey(word, tables.getFirst()), versions, null);
    return () ->
        writeVersionedValues(
            results.get().stream().<Supplier<LookupResult>>map(result -> () -> result).toList());
  }

  private List<Supplier<LookupResult>> addKeys(
      Reply reply, RespCommand command, int firstKeyIndex, VersionRange versions) {
    command.requireArguments(firstKeyIndex, firstKeyIndex + MAX_BATCH_KEYS - 1);

    List<Supplier<LookupResult>> results = new ArrayList<>();
    for (byte[] word : command.words().subList(firstKeyIndex, command.words().size())) {
      results.add(addKey(reply, word, versions));
    }
    return results;
  }

  private Supplier<LookupResult> addKey(Reply reply, byte[] word, VersionRange versions) {
    return addKey(reply, word, versions, null);
  }

  private Supplier<LookupResult> addKey(
      Reply reply, byte[] word, VersionRange versions, @Nullable FieldSelection fields) {
    String table = parseTable(word);
    session.requireReadRight(table);
    reply.caller = session.getCaller();
    return reply.addKey(table, parseKey(word, table), versions, fields);
  }

  private static byte[] parseKey(byte[] word, String table) {
    return Arrays.copyOfRange(word, table.length() + 1, word.length);
  }

  private static String parseTable(byte[] word) {
    for (int index = 0; index < word.length; index++) {
      if (word[index] == ':') {
        return new String(word, 0, index, ISO_8859_1);
      }
    }
    throw new IllegalArgumentException("key has no table prefix: expected table:key");
  }

  private Runnable prepareArray(List<Supplier<LookupResult>> results) {
    return () -> {
      writer.writeArrayHeader(results.size());
      writeValues(results);
    };
  }

  private void writeVersionedValues(List<Supplier<LookupResult>> results) {
    writer.writeArrayHeader(1 + results.size());
    writer.writeInteger(results.getFirst().get().version());
    writeValues(results);
  }

  private void writeValues(List<Supplier<LookupResult>> results) {
    results.forEach(result -> writer.writeBytes(result.get().valueOrNull()));
  }
}

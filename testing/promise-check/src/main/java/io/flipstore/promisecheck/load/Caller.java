package io.flipstore.promisecheck.load;

import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.history.Event.Read;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.load.Operation.Kind;
import io.flipstore.promisecheck.load.Operation.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends requests and records their results.
 *
 * @param session the scope of P2. With {@link #TOKEN_SESSION}, each request carries the highest
 *     version that the caller has seen of its table or dataset
 * @param datasetsByTable the dataset of each table that has one
 */
record Caller(
    String name,
    String session,
    History history,
    Map<String, String> datasetsByTable,
    Map<String, Long> versionTokens) {
  static final String TOKEN_SESSION = "token";

  Caller(String name, String session, History history, Map<String, String> datasetsByTable) {
    this(name, session, history, datasetsByTable, new ConcurrentHashMap<>());
  }

  void sendRequest(Operation operation, String table, List<String> keys) {
    String scope = datasetsByTable.getOrDefault(table, table);
    Request request =
        new Request(
            table,
            keys,
            Math.max(versionTokens.getOrDefault(table, 0L), versionTokens.getOrDefault(scope, 0L)));
    List<Answer> answers = List.of();
    String error = null;
    long startNanos = History.getTimeNanos();
    try {
      answers = operation.call().sendRequest(request);
    } catch (IOException e) {
      error = String.valueOf(e.getMessage());
    }
    long endNanos = History.getTimeNanos();
    history.addEvent(
        new Read(
            name,
            session,
            operation.name(),
            operation.kind() != Kind.PIPELINE,
            table,
            request.minVersion(),
            startNanos,
            endNanos,
            history.internAnswers(answers),
            error));
    if (session.startsWith(TOKEN_SESSION)) {
      answers.forEach(answer -> versionTokens.merge(scope, answer.version(), Math::max));
    }
  }
}

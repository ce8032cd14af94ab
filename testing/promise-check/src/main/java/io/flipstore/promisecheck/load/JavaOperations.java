package io.flipstore.promisecheck.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.load.Operation.Kind;
import io.flipstore.promisecheck.load.Operation.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Lookups through the Java client. */
final class JavaOperations {
  private JavaOperations() {}

  static List<Operation> listOperations(FlipstoreClient client) {
    return List.of(
        createGet(client),
        createLookup(
            "getAsync",
            Kind.SINGLE_KEY,
            request -> List.of(client.getAsync(request.table(), request.keys().getFirst()).join())),
        createGetAll(client));
  }

  static Operation createGet(FlipstoreClient client) {
    return createLookup(
        "get",
        Kind.SINGLE_KEY,
        request ->
            List.of(client.get(request.table(), request.keys().getFirst(), request.minVersion())));
  }

  static Operation createGetAll(FlipstoreClient client) {
    return createLookup(
        "getAll",
        Kind.BATCH,
        request -> client.getAll(request.table(), request.keys(), request.minVersion()));
  }

  static List<Answer> createAnswers(Request request, List<LookupResult> results) {
    return request.createAnswers(
        results,
        LookupResult::version,
        result -> result.isPresent() ? new String(result.value(), UTF_8) : null);
  }

  private static Operation createLookup(
      String name, Kind kind, Function<Request, List<LookupResult>> lookUp) {
    return createOperation(name, kind, request -> createAnswers(request, lookUp.apply(request)));
  }

  /** Returns an operation that records the documented exceptions of {@code call} as errors. */
  static Operation createOperation(String name, Kind kind, Function<Request, List<Answer>> call) {
    return new Operation(
        name,
        kind,
        request -> {
          try {
            return call.apply(request);
          } catch (FlipstoreException | CompletionException e) {
            if ((e instanceof CompletionException ? e.getCause() : e)
                instanceof FlipstoreException error) {
              throw new IOException(error.getClass().getSimpleName() + " " + error.getMessage(), e);
            }
            throw e;
          }
        });
  }
}

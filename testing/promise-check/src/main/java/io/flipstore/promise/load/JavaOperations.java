package io.flipstore.promise.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.promise.load.Operation.Kind;
import io.flipstore.promise.load.Operation.Request;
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
        createOperation(
            "getAsync",
            Kind.SINGLE_KEY,
            request -> List.of(client.getAsync(request.table(), request.keys().getFirst()).join())),
        createGetAll(client));
  }

  static Operation createGet(FlipstoreClient client) {
    return createOperation(
        "get",
        Kind.SINGLE_KEY,
        request ->
            List.of(client.get(request.table(), request.keys().getFirst(), request.minVersion())));
  }

  static Operation createGetAll(FlipstoreClient client) {
    return createOperation(
        "getAll",
        Kind.BATCH,
        request -> client.getAll(request.table(), request.keys(), request.minVersion()));
  }

  private static Operation createOperation(
      String name, Kind kind, Function<Request, List<LookupResult>> lookUp) {
    return new Operation(
        name,
        kind,
        request -> {
          try {
            return request.createAnswers(
                lookUp.apply(request),
                LookupResult::version,
                result -> result.isPresent() ? new String(result.value(), UTF_8) : null);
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

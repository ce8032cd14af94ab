package io.flipstore.promisecheck.load;

import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.history.IdentityGraph.PERSON_IDS;
import static io.flipstore.promisecheck.history.IdentityGraph.SEGMENTS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.Snapshot;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.load.Operation.Call;
import io.flipstore.promisecheck.load.Operation.Kind;
import io.flipstore.promisecheck.load.Operation.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Operations that read both tables of the identity graph from one version. Their request names the
 * dataset and the cookies.
 */
final class Chains {
  /** The delay between the two lookups of a chain, which lets flips fall between them. */
  private static final Duration LOOKUP_DELAY = Duration.ofMillis(60);

  private static final int MAX_RUN_COUNT = 10;

  private final Map<String, Integer> rerunCounts = new ConcurrentHashMap<>();

  /** Returns how often a flip made a chain start again, for each interface. */
  Map<String, Integer> getRerunCounts() {
    return new TreeMap<>(rerunCounts);
  }

  List<Operation> listOperations(FlipstoreClient client) {
    return List.of(
        JavaOperations.createOperation(
            "readSnapshot", Kind.BATCH, request -> readSnapshot(client, request)),
        JavaOperations.createOperation(
            "readSnapshotAsync", Kind.SINGLE_KEY, request -> readSnapshotAsync(client, request)));
  }

  List<Operation> listOperations(HttpOperations http) {
    return List.of(
        createGatewayChain(
            "HTTP",
            Kind.SINGLE_KEY,
            http::getKey,
            version -> request -> http.getKey(request, "version=" + version)),
        createGatewayChain(
            "HTTP",
            Kind.BATCH,
            http::postBatch,
            version -> request -> http.postBatch(request, "version=" + version)));
  }

  List<Operation> listOperations(RedisOperations redis) {
    return List.of(
        createGatewayChain(
            "Redis",
            Kind.SINGLE_KEY,
            redis::sendPipeline,
            version -> request -> redis.sendExactGet(request, version)),
        createGatewayChain(
            "Redis",
            Kind.BATCH,
            redis::sendVersionedBatch,
            version -> request -> redis.sendExactBatch(request, version)),
        createCrossTableRead("MGET", redis::sendBatch),
        createCrossTableRead("VMGET", redis::sendVersionedBatch),
        createCrossTableRead("MULTI", redis::sendTransaction));
  }

  private List<Answer> readSnapshot(FlipstoreClient client, Request request) {
    Runnable runCounter = createRunCounter("readSnapshot");
    return client.readSnapshot(
        request.table(),
        snapshot -> {
          runCounter.run();
          List<Answer> personIds = getAll(snapshot, createFirstRequest(request));
          sleepFor(LOOKUP_DELAY);
          return concatenateAnswers(personIds, getAll(snapshot, createSecondRequest(personIds)));
        });
  }

  private List<Answer> readSnapshotAsync(FlipstoreClient client, Request request) {
    Runnable runCounter = createRunCounter("readSnapshotAsync");
    return client
        .readSnapshotAsync(
            request.table(),
            snapshot -> {
              runCounter.run();
              return getAsync(snapshot, createFirstRequest(request))
                  .thenComposeAsync(
                      personIds ->
                          getAsync(snapshot, createSecondRequest(personIds))
                              .thenApply(segments -> concatenateAnswers(personIds, segments)),
                      CompletableFuture.delayedExecutor(LOOKUP_DELAY.toNanos(), NANOSECONDS));
            })
        .join();
  }

  private Operation createGatewayChain(
      String protocol, Kind kind, Call firstCall, LongFunction<Call> createExactCall) {
    return new Operation(
        protocol + " chain",
        kind,
        request -> {
          Runnable runCounter = createRunCounter(protocol);
          for (int runNumber = 1; ; runNumber++) {
            runCounter.run();
            List<Answer> personIds = firstCall.sendRequest(createFirstRequest(request));
            sleepFor(LOOKUP_DELAY);
            Call secondCall = createExactCall.apply(personIds.getFirst().version());
            try {
              return concatenateAnswers(
                  personIds, secondCall.sendRequest(createSecondRequest(personIds)));
            } catch (IOException e) {
              if (runNumber == MAX_RUN_COUNT
                  || !String.valueOf(e.getMessage()).matches("(?is)version_gone .*")) {
                throw e;
              }
            }
          }
        });
  }

  /** Returns a task that counts each of its runs after the first as a rerun. */
  private Runnable createRunCounter(String interfaceName) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return () -> rerunCounts.merge(interfaceName, hasRun.getAndSet(true) ? 1 : 0, Integer::sum);
  }

  private static Operation createCrossTableRead(String command, Call call) {
    return new Operation(command + " of two tables", Kind.BATCH, call);
  }

  private static List<Answer> getAll(Snapshot snapshot, Request request) {
    return JavaOperations.createAnswers(request, snapshot.getAll(request.table(), request.keys()));
  }

  private static CompletableFuture<List<Answer>> getAsync(Snapshot snapshot, Request request) {
    return snapshot
        .getAsync(request.table(), request.keys().getFirst())
        .thenApply(result -> JavaOperations.createAnswers(request, List.of(result)));
  }

  private static Request createFirstRequest(Request request) {
    return new Request(PERSON_IDS, request.keys(), 0);
  }

  private static Request createSecondRequest(List<Answer> personIds) {
    return new Request(
        SEGMENTS,
        personIds.stream()
            .map(answer -> requireNonNull(answer.value(), () -> "No person id in " + answer))
            .toList(),
        0);
  }

  private static List<Answer> concatenateAnswers(List<Answer> first, List<Answer> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

package io.flipstore.promisecheck.load;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.TABLE;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreClientBuilder;
import io.flipstore.promisecheck.cluster.Cluster;
import io.flipstore.promisecheck.cluster.ClusterShape;
import io.flipstore.promisecheck.cluster.Configuration;
import io.flipstore.promisecheck.cluster.Http;
import io.flipstore.promisecheck.cluster.Node;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.history.IdentityGraph;
import io.flipstore.promisecheck.load.Operation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The threads that send lookups. Their names are {@code java-ZONE}, {@code java-no-zone}, {@code
 * java-with-cache}, {@code token-java}, {@code gateway-ZONE-http} and {@code gateway-ZONE-redis}.
 */
public final class Callers {
  /** It has the client's default cache and reads hot keys, also if no other caller does. */
  static final String CACHING_CALLER = "java-with-cache";

  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(25);
  private static final Duration INTERVAL_PER_KEY = Duration.ofNanos(100_000);

  private static final int HOT_KEY_COUNT = 10;
  private static final double HOT_KEY_SHARE = 0.9;

  /** The class path may have the client of an older release. */
  private static final boolean HAS_CLIENT_CACHE =
      Stream.of(FlipstoreClientBuilder.class.getMethods())
          .anyMatch(method -> method.getName().equals("cacheSize"));

  private final boolean hasHotKeys;
  private final Cluster cluster;
  private final History history;
  private final List<String> tables = new CopyOnWriteArrayList<>(List.of(TABLE));
  private final Map<String, String> datasetsByTable = new ConcurrentHashMap<>();
  private final Chains chains = new Chains();
  private final Set<String> names = new TreeSet<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile int batchKeyCount = 16;
  private volatile boolean isStopping;

  public Callers(Cluster cluster, History history, boolean hasHotKeys) {
    this.hasHotKeys = hasHotKeys;
    this.cluster = cluster;
    this.history = history;
  }

  /**
   * Starts two threads on each client. The token caller has clients of its own, because a token
   * raises a client's floor and would hide stale routing from the other callers.
   */
  public void startJavaCallers() {
    List<Operation> tokenOperations = new ArrayList<>();
    for (String zone : ClusterShape.ZONES) {
      FlipstoreClient client = createClientBuilder().zone(zone).build();
      startJavaCaller("java-" + zone, client);
      startJavaCaller("java-" + zone, client);
      FlipstoreClient tokenClient = createClientBuilder().zone(zone).build();
      tokenOperations.addAll(
          List.of(JavaOperations.createGet(tokenClient), JavaOperations.createGetAll(tokenClient)));
    }
    startJavaCaller("java-no-zone", createClientBuilder().build());
    startTokenCaller("java", tokenOperations);
    startJavaCaller(CACHING_CALLER, createCachingClientBuilder().zone("b").build());
  }

  public void startGatewayCallers() {
    Http http = cluster.getConfiguration().createHttp();
    for (Node gateway : cluster.getNodes("gateway")) {
      HttpOperations httpOperations = new HttpOperations(http, gateway);
      startCaller(
          gateway + "-http",
          gateway.getId(),
          httpOperations.listOperations(),
          chains.listOperations(httpOperations));
      RedisOperations redis = new RedisOperations(http, gateway);
      startCaller(
          gateway + "-redis",
          gateway.getId(),
          redis.listOperations(),
          chains.listOperations(redis));
    }
  }

  /** Starts {@code token-gateways}, which reaches a random gateway as through a load balancer. */
  public void startLoadBalancedCaller() {
    Http http = cluster.getConfiguration().createHttp();
    List<Operation> operations = new ArrayList<>();
    for (Node gateway : cluster.getNodes("gateway")) {
      operations.addAll(new HttpOperations(http, gateway).listOperations());
      operations.addAll(new RedisOperations(http, gateway).listVersionedOperations());
    }
    startTokenCaller("gateways", operations);
  }

  /** Starts {@code poller}, which requests {@code key} up to 500 times a second. */
  public void startPollingCaller(String zone, String table, String key) {
    Caller caller = new Caller("poller", "poller", history, datasetsByTable);
    Operation get = JavaOperations.createGet(createClientBuilder().zone(zone).build());
    tasks.add(
        startTask(() -> {
          while (!isStopping) {
            caller.sendRequest(get, table, List.of(key));
            sleepFor(Duration.ofMillis(2));
          }
        }));
  }

  public void setBatchKeyCount(int keyCount) {
    batchKeyCount = keyCount;
  }

  /** Sends concurrent {@code getAll} calls for 2,000 keys from a new client named {@code bulk}. */
  public void sendBulkBatches(String zone, int batchCount, int firstKeyIndex) {
    History.logStep("send %d bulk batches from zone %s".formatted(batchCount, zone));
    List<String> keys =
        IntStream.range(firstKeyIndex, firstKeyIndex + 2000).mapToObj(Content::getKey).toList();
    Caller caller = new Caller("bulk", "bulk-" + History.getTimeNanos(), history, datasetsByTable);
    try (FlipstoreClient client = createClientBuilder().zone(zone).build()) {
      Operation getAll = JavaOperations.createGetAll(client);
      Stream.generate(() -> startTask(() -> caller.sendRequest(getAll, TABLE, keys)))
          .limit(batchCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Stops the threads, and throws any unchecked exception that ended one of them. */
  public void stopCallers() {
    isStopping = true;
    waitUntil("every lookup ends", () -> tasks.stream().allMatch(CompletableFuture::isDone));
    tasks.forEach(CompletableFuture::join);
  }

  void addTable(String table) {
    tables.add(table);
  }

  /** From now on, half of the requests of each caller without tokens read both identity tables. */
  void startChains() {
    IdentityGraph.TABLES.forEach(table -> datasetsByTable.put(table, IdentityGraph.DATASET));
    IdentityGraph.TABLES.forEach(this::addTable);
  }

  Map<String, Integer> getChainRerunCounts() {
    return chains.getRerunCounts();
  }

  List<String> getNames(String prefix) {
    List<String> selected = names.stream().filter(name -> name.startsWith(prefix)).toList();
    expectTrue(!selected.isEmpty(), "a caller whose name starts with " + prefix);
    return selected;
  }

  private FlipstoreClientBuilder createCachingClientBuilder() {
    return FlipstoreClient.builder()
        .configFile(cluster.getConfiguration().getAdminFile())
        .timeout(Configuration.LOOKUP_TIMEOUT)
        .bootstrapTimeout(Duration.ofMinutes(1));
  }

  private FlipstoreClientBuilder createClientBuilder() {
    FlipstoreClientBuilder builder = createCachingClientBuilder();
    return HAS_CLIENT_CACHE && !hasHotKeys ? builder.cacheSize(0) : builder;
  }

  private void startTokenCaller(String suffix, List<Operation> operations) {
    String name = Caller.TOKEN_SESSION + "-" + suffix;
    startCaller(name, name, operations, List.of());
  }

  private void startJavaCaller(String name, FlipstoreClient client) {
    startCaller(name, name, JavaOperations.listOperations(client), chains.listOperations(client));
  }

  private void startCaller(
      String name,
      String session,
      List<Operation> tableOperations,
      List<Operation> datasetOperations) {
    Caller caller = new Caller(name, session, history, datasetsByTable);
    Random random = new Random(tasks.size());
    boolean readsHotKeys = hasHotKeys || name.equals(CACHING_CALLER);
    names.add(name);
    tasks.add(
        startTask(() -> {
          while (!isStopping) {
            boolean readsDataset =
                !datasetsByTable.isEmpty() && !datasetOperations.isEmpty() && random.nextBoolean();
            List<Operation> operations = readsDataset ? datasetOperations : tableOperations;
            Operation operation = operations.get(random.nextInt(operations.size()));
            int keyCount = operation.kind() == Kind.SINGLE_KEY ? 1 : batchKeyCount;
            caller.sendRequest(
                operation,
                readsDataset ? IdentityGraph.DATASET : tables.get(random.nextInt(tables.size())),
                Stream.generate(() -> drawKey(random, readsHotKeys)).limit(keyCount).toList());
            sleepFor(REQUEST_INTERVAL.plus(INTERVAL_PER_KEY.multipliedBy(keyCount)));
          }
        }));
  }

  /**
   * Draws from a skewed distribution: 1% of the keys get 22% of the lookups that are not for a hot
   * key.
   */
  private static String drawKey(Random random, boolean readsHotKeys) {
    if (readsHotKeys && random.nextDouble() < HOT_KEY_SHARE) {
      return Content.getKey(random.nextInt(HOT_KEY_COUNT));
    }
    return Content.getKey((int) (Math.pow(random.nextDouble(), 3) * Content.QUERIED_KEY_COUNT));
  }

  private static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
  }
}

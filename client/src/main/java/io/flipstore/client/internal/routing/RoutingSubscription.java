package io.flipstore.client.internal.routing;

import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.SharedThreads;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.protocol.wire.Subscription.LargeUpdateMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the routing current by subscribing to two servers, and replaces a source that closes, falls
 * unresponsive or has lost contact with the coordinators. Confined to one event loop.
 */
public final class RoutingSubscription {
  private static final int SOURCE_COUNT = 2;
  private static final int BOOTSTRAP_SOURCE_COUNT = 3;
  private static final int EXTRA_SOURCE_COUNT = 2;
  private static final int MAX_SOURCE_COUNT = 12;
  private static final int MAJORITY_SOURCE_STEP = 32;
  private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
  private static final int ROUND_TRIPS_PER_SOURCE_TIMEOUT = 4;

  private static final long DOWNLOAD_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Source {
    final Endpoint endpoint;
    long lastFreshNanos;
    boolean hasReplied;
    boolean isExtra;

    // Of its last push.
    String serverId = "";
    int ageMillis = RoutingPush.AGE_WITHOUT_LEASE;

    /** Whether its last push was fresh. Until the next one, every reply confirms that. */
    boolean isFresh;

    /** Whether its last push omitted updates that this client lacks. */
    boolean isAhead;

    List<RoutingPush.Fragment> fragments = new ArrayList<>();

    Source(Endpoint endpoint, long nowNanos) {
      this.endpoint = endpoint;
      lastFreshNanos = nowNanos;
    }
  }

  private final ConnectionPool pool;
  private final RoutingState state;
  private final RoutingLog routingLog;
  private final List<Source> sources = new ArrayList<>();
  private final Set<Endpoint> rejectedEndpoints = new HashSet<>();
  private final long startNanos = System.nanoTime();
  private boolean hasFreshRouting;
  private boolean hasRoutingConfirmedSinceStart;
  private Runnable confirmationListener = () -> {};
  private @Nullable Source downloadSource;
  private long downloadProgressNanos;
  private int decodingPushCount;
  private long requestedRevision;
  private long highestPushedRevision;
  private long highestPushNanos;

  public RoutingSubscription(ConnectionPool pool, RoutingState state) {
    this.state = state;
    this.pool = pool;
    routingLog = state.routingLog;
  }

  /** Returns whether any push has come from a server in contact with the coordinators. */
  boolean hasFreshRouting() {
    return hasFreshRouting;
  }

  /**
   * Returns whether the coordinators have confirmed a source's routing since this client started.
   */
  boolean hasRoutingConfirmedSinceStart() {
    return hasRoutingConfirmedSinceStart;
  }

  /** Runs {@code listener} once, when {@link #hasRoutingConfirmedSinceStart} becomes true. */
  void setConfirmationListener(Runnable listener) {
    confirmationListener = listener;
  }

  /** Returns whether a {@link ServerQuorum} of lease holders has supplied its routing. */
  boolean hasRoutingOfServerQuorum() {
    return ServerQuorum.isQuorum(
        routingLog.getRouting(), matchSources(RoutingPush.AGE_PARTLY_EXPIRED));
  }

  /**
   * Returns whether most servers of some zone have supplied their routing. Those under a lease
   * override count, since it waives the end of old versions.
   */
  boolean hasRoutingOfZoneMajority() {
    return ServerQuorum.hasZoneMajority(
        routingLog.getRouting().servers().values(),
        ServerInfo::zone,
        matchSources(RoutingPush.AGE_OVERRIDDEN));
  }

  /** Returns whether a source has outlived its leases on an activated version, but not all. */
  boolean hasPartlyExpiredSource() {
    return sources.stream().anyMatch(source -> source.ageMillis == RoutingPush.AGE_PARTLY_EXPIRED);
  }

  /** Matches by id, because several entries of the routing may have one address. */
  private Predicate<ServerInfo> matchSources(int maxAgeMillis) {
    Set<String> serverIds =
        sources.stream()
            .filter(source -> source.ageMillis <= maxAgeMillis)
            .map(source -> source.serverId)
            .collect(Collectors.toSet());
    return server -> serverIds.contains(server.id());
  }

  /** Subscribes to more servers, the connected ones and those of the client's zone first. */
  void addMajoritySources(long nowNanos) {
    addSources(sources.size() + MAJORITY_SOURCE_STEP, true, nowNanos);
    sources.forEach(source -> source.isExtra = true);
  }

  void addAllSources(long nowNanos) {
    addSources(Integer.MAX_VALUE, false, nowNanos);
  }

  /** Asks the sources that have replied for a push ahead of their periodic one. */
  void pollSources(long nowNanos) {
    sources.stream()
        .filter(source -> source.hasReplied)
        .forEach(source -> sendSubscribe(source.endpoint, nowNanos));
  }

  /** Returns whether no source has newer routing, and one is in contact with the coordinators. */
  public boolean isRoutingCurrent() {
    return decodingPushCount == 0
        && sources.stream().allMatch(source -> source.hasReplied && !source.isAhead)
        && sources.stream().anyMatch(source -> source.isFresh);
  }

  boolean haveAllSourcesReplied() {
    return sources.stream().allMatch(source -> source.hasReplied);
  }

  /** Subscribes to a few more servers of any zone; a starting client repeats this. */
  void addBootstrapSources(long nowNanos) {
    int targetCount = Math.min(MAX_SOURCE_COUNT, sources.size() + BOOTSTRAP_SOURCE_COUNT);
    addSources(targetCount, false, nowNanos);
    // They are chosen before the zones are known, so regular sources replace them.
    sources.forEach(source -> source.isExtra = true);
  }

  /**
   * Subscribes to a few more servers until the next {@link #maintainSources}. A lookup that awaits
   * newer routing would time out before a paused or stale source does.
   */
  public void addExtraSources(long nowNanos) {
    int regularCount = sources.size();
    addSources(sources.size() + EXTRA_SOURCE_COUNT, true, nowNanos);
    // In a large cluster, every established connection may lead to the same stale zone.
    addSources(sources.size() + EXTRA_SOURCE_COUNT, false, nowNanos);
    sources.subList(regularCount, sources.size()).forEach(source -> source.isExtra = true);
  }

  /**
   * Decodes the updates of {@code push} on another thread, and then runs {@code onApplied} on the
   * loop.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // It fails only once the event loop has stopped.
  public void applyPush(Endpoint endpoint, RoutingPush push, long nowNanos, Runnable onApplied) {
    Source source = findSource(endpoint);
    if (push.fragment() != null) {
      if (source != null) {
        source.fragments.add(push.fragment());
        source.lastFreshNanos = nowNanos;
        downloadProgressNanos = nowNanos;
      }
      return;
    }
    List<RoutingPush.Fragment> fragments = source == null ? List.of() : source.fragments;
    if (fragments.isEmpty()
        && decodingPushCount == 0
        && push.updates().stream().allMatch(state.follower::isRedundant)) {
      recordPush(source, push, nowNanos);
      return;
    }
    if (source != null) {
      source.fragments = new ArrayList<>();
    }
    decodingPushCount++;
    Connection connection = endpoint.getConnection();
    CompletableFuture.runAsync(
            () -> {
              FragmentAssembler.joinFragments(fragments).forEach(state.follower::applyUpdate);
              push.updates().forEach(state.follower::applyUpdate);
            },
            SharedThreads.ROUTING_EXECUTOR)
        .whenCompleteAsync(
            (unused, failure) -> {
              decodingPushCount--;
              if (failure == null) {
                // A newer source of the same endpoint may lead to another server.
                recordPush(sources.contains(source) ? source : null, push, nowNanos);
              } else if (connection != null) {
                connection.close(String.valueOf(failure.getCause()));
              }
              onApplied.run();
            },
            pool.eventLoop);
  }

  private void recordPush(@Nullable Source source, RoutingPush push, long nowNanos) {
    if (source == null) {
      return;
    }
    source.isAhead = push.revision() > routingLog.getRouting().revision();
    // A push that crossed the request for the download must not restart it.
    if (source == downloadSource
        && (!source.isAhead
            || (!push.updates().isEmpty() && routingLog.getRouting().revision() != 0))) {
      downloadSource = null;
      sources.stream()
          .filter(other -> other.isAhead && other != source)
          .toList()
          .forEach(other -> sendSubscribe(other.endpoint, System.nanoTime()));
    }
    if (source.isAhead) {
      startDownload(source, System.nanoTime());
    } else {
      source.hasReplied = true;
      source.serverId = source.endpoint.serverId;
      source.ageMillis = push.revision() == 0 ? RoutingPush.AGE_WITHOUT_LEASE : push.ageMillis();
      source.isFresh = source.ageMillis <= RoutingPush.MAX_FRESH_AGE_MILLIS;
      if (source.isFresh) {
        source.lastFreshNanos = nowNanos;
        hasFreshRouting = true;
        if (!hasRoutingConfirmedSinceStart
            && TimeUnit.MILLISECONDS.toNanos(push.ageMillis()) <= nowNanos - startNanos) {
          hasRoutingConfirmedSinceStart = true;
          confirmationListener.run();
        }
        checkRevisionOrder(source.endpoint, push, nowNanos);
      }
    }
  }

  private void checkRevisionOrder(Endpoint endpoint, RoutingPush push, long nowNanos) {
    long confirmedNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(push.ageMillis());
    if (push.revision() >= highestPushedRevision) {
      highestPushedRevision = push.revision();
      highestPushNanos = nowNanos;
      state.revisionConflict = null;
    } else if (confirmedNanos - highestPushNanos > SOURCE_TIMEOUT_NANOS) {
      state.revisionConflict =
          "Server %s has current routing of revision %d, expected at least %d. If the cluster was re-created, restart this client"
              .formatted(endpoint.address, push.revision(), highestPushedRevision);
    }
  }

  /** Fetches the routing from a server whose error reply showed {@code serverRevision}. */
  public void requestRevision(Endpoint endpoint, long serverRevision, long nowNanos) {
    if (serverRevision > Math.max(requestedRevision, routingLog.getRouting().revision())) {
      requestedRevision = serverRevision;
      if (findSource(endpoint) == null) {
        sources.add(new Source(endpoint, nowNanos));
      }
      sendSubscribe(endpoint, nowNanos);
    }
  }

  public void removeSource(Endpoint endpoint) {
    if (sources.removeIf(source -> source.endpoint == endpoint)) {
      requestedRevision = 0;
      Connection connection = endpoint.getConnection();
      if (connection != null) {
        connection.writeUnsubscribe();
      }
    }
  }

  /**
   * Replaces failed sources and restores their number.
   *
   * @param latencyNanos the longest usual latency of lookups. It extends the timeout of a source,
   *     since behind a shared queue another source is no better.
   */
  public void maintainSources(long latencyNanos, long nowNanos) {
    long timeoutNanos =
        SOURCE_TIMEOUT_NANOS
            + ROUND_TRIPS_PER_SOURCE_TIMEOUT * Math.min(latencyNanos, SOURCE_TIMEOUT_NANOS);
    boolean hasTimedOut = false;
    for (Source source : List.copyOf(sources)) {
      if (source.isExtra) {
        // If it could displace a regular source, that one would never reach its timeout.
        removeSource(source.endpoint);
        continue;
      }
      // Marks the connection as used, so that the pool does not close it as idle.
      Connection connection = source.endpoint.acquireConnection(nowNanos);
      if (source.isFresh && !source.isAhead) {
        source.lastFreshNanos = nowNanos - connection.getNanosSinceInput(nowNanos);
      }
      if (nowNanos - source.lastFreshNanos > timeoutNanos) {
        hasTimedOut = true;
        rejectedEndpoints.add(source.endpoint);
        removeSource(source.endpoint);
        source.endpoint.pingIfIdle(nowNanos);
      }
    }
    while (sources.size() > SOURCE_COUNT) {
      Comparator<Source> byFreshness =
          Comparator.comparingLong(source -> source.lastFreshNanos - nowNanos);
      removeSource(Collections.min(sources, byFreshness).endpoint);
    }
    // A source that has offered an update sends nothing further while it answers lookups.
    sources.stream()
        .filter(source -> source.isAhead && source != downloadSource)
        .findFirst()
        .ifPresent(source -> startDownload(source, nowNanos));
    // After a timeout the whole zone may be cut off from the coordinators, so look in all zones.
    addSources(1, !hasTimedOut, nowNanos);
    if (hasTimedOut || pool.mayOpenSpareConnection(nowNanos)) {
      addSources(SOURCE_COUNT, !hasTimedOut, nowNanos);
    }
  }

  private void addSources(int targetCount, boolean prefersEstablished, long nowNanos) {
    if (sources.size() >= targetCount) {
      return;
    }
    List<Endpoint> candidates = new ArrayList<>(pool.listEndpoints());
    candidates.removeIf(endpoint -> endpoint.isDown() || findSource(endpoint) != null);
    rejectedEndpoints.retainAll(new HashSet<>(candidates));
    if (rejectedEndpoints.size() == candidates.size()) {
      rejectedEndpoints.clear();
    }
    Collections.shuffle(candidates);
    candidates.sort(
        Comparator.<Endpoint, Boolean>comparing(rejectedEndpoints::contains)
            .thenComparing(endpoint -> endpoint.state != ServerState.SERVING)
            .thenComparing(endpoint -> endpoint.group.isDown())
            .thenComparing(endpoint ->
                endpoint.getReplyWaitNanos(nowNanos) > pool.settings.failoverDelay().toNanos())
            .thenComparing(
                endpoint -> prefersEstablished && !endpoint.isReady(/* needsConnection= */ false))
            // A source that also answers lookups sends no keep-alives.
            .thenComparing(endpoint -> prefersEstablished && endpoint.isCrossZone));
    int addedCount = Math.min(candidates.size(), targetCount - sources.size());
    for (Endpoint endpoint : candidates.subList(0, addedCount)) {
      sources.add(new Source(endpoint, nowNanos));
      sendSubscribe(endpoint, nowNanos);
    }
  }

  /** Asks {@code source} for the missing updates, unless another source is sending them. */
  private void startDownload(Source source, long nowNanos) {
    if (downloadSource == null
        || !sources.contains(downloadSource)
        || nowNanos - downloadProgressNanos > DOWNLOAD_STALL_NANOS) {
      downloadSource = source;
      downloadProgressNanos = nowNanos;
      writeSubscribe(source.endpoint, LargeUpdateMode.FRAGMENT_ONCE, nowNanos);
    }
  }

  private void sendSubscribe(Endpoint endpoint, long nowNanos) {
    if (downloadSource == null || findSource(endpoint) != downloadSource) {
      writeSubscribe(endpoint, LargeUpdateMode.OMIT, nowNanos);
    }
  }

  private void writeSubscribe(Endpoint endpoint, LargeUpdateMode mode, long nowNanos) {
    endpoint
        .acquireConnection(nowNanos)
        .writeSubscribe(
            new Subscription(
                state.follower.getFullRevision(),
                mode,
                /* acceptsRepliesAsKeepAlives= */ true,
                state.follower.getViewPosition()),
            nowNanos);
  }

  private @Nullable Source findSource(Endpoint endpoint) {
    for (Source source : sources) {
      if (source.endpoint == endpoint) {
        return source;
      }
    }
    return null;
  }
}

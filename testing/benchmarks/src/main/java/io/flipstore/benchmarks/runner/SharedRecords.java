package io.flipstore.benchmarks.runner;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Write-once records that the hosts of a run share through the cluster's bucket: build ids, start
 * and end times, and results. A record never says what to run; each host takes that from its own
 * command line. Records are gzip-compressed JSON.
 */
final class SharedRecords implements AutoCloseable {
  private static final String RUN_FAILURE = "failure";
  private static final String HOST_FAILURES = "failures";
  private static final int MAX_RECORD_BYTES = 1 << 30;
  private static final int POLL_INTERVAL_MILLIS = 700;
  private static final int POLLS_PER_FAILURE_CHECK = 4;
  private static final int READ_THREAD_COUNT = 16;

  private final Host host;
  private final String prefix;
  private final @Nullable BlobStore store;
  private volatile String lastReadError = "";

  /** {@code scope} names the set-up or one measurement. A run on one host has no {@code store}. */
  SharedRecords(Host host, String scope, @Nullable BlobStore store) {
    this.host = host;
    this.store = store;
    prefix = "bench-records/" + scope + "/";
  }

  static SharedRecords openScope(Host host, String scope) throws IOException {
    return new SharedRecords(
        host,
        scope,
        host.isOnlyHost()
            ? null
            : BlobStore.open(
                Configuration.load(RunDirectory.getAdminConfigFile())
                    .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS)));
  }

  static void writeAtomically(Path file, byte[] content) throws IOException {
    Files.createDirectories(file.getParent());
    Files.move(Files.write(Path.of(file + ".tmp"), content), file, StandardCopyOption.ATOMIC_MOVE);
  }

  void putRecord(String name, Object value) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(content)) {
      output.write(Json.toBytes(value));
    }
    writeAtomically(getFile(name), content.toByteArray());
    if (store != null) {
      store.withLongRetries().put(prefix + name, content.toByteArray());
    }
  }

  /**
   * Records that this host has failed.
   *
   * @param endsRun whether the waits of all other hosts fail, or they continue without this one
   */
  void reportFailure(Exception failure, boolean endsRun) {
    String name = endsRun ? RUN_FAILURE : getHostFailureName(host.name());
    try {
      if (!hasRecord(name)) {
        putRecord(name, "Host " + host.name() + " failed: " + failure.getMessage());
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  <T> Optional<T> findRecord(String name, Class<T> type) throws IOException {
    if (!hasRecord(name)) {
      return Optional.empty();
    }
    try (InputStream input = new GZIPInputStream(Files.newInputStream(getFile(name)))) {
      return Optional.of(Json.parse(input.readAllBytes(), type));
    }
  }

  <T> T awaitRecord(String name, Class<T> type) throws IOException, InterruptedException {
    int timeoutSeconds = host.settings().getInt("timeout");
    long deadlineSecond = Tasks.getEpochSecond() + timeoutSeconds;
    for (int pollIndex = 0; !hasRecord(name); pollIndex++) {
      if (pollIndex % POLLS_PER_FAILURE_CHECK == 0) {
        checkRunFailure();
      }
      if (Tasks.getEpochSecond() > deadlineSecond) {
        throw new IOException(
            "Timeout after %d s of waiting for the record %s%s"
                .formatted(timeoutSeconds, prefix + name, lastReadError));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return findRecord(name, type).orElseThrow();
  }

  /** Returns the records {@code name/HOST} of all {@code hosts}. */
  <T> List<T> awaitHostRecords(String name, List<String> hosts, Class<T> type)
      throws IOException, InterruptedException {
    return Tasks.mapConcurrently(hosts, 1, other -> awaitRecord(name + "/" + other, type));
  }

  /**
   * Waits until each of {@code hosts} has the record {@code name/HOST} or has failed, and returns
   * those without the record. The first record may take {@code firstTimeoutSeconds}, and each other
   * one {@code nextTimeoutSeconds} after the previous one.
   */
  List<String> awaitHosts(
      String name, List<String> hosts, int firstTimeoutSeconds, int nextTimeoutSeconds)
      throws IOException, InterruptedException {
    long deadlineMillis = System.currentTimeMillis() + firstTimeoutSeconds * 1000L;
    List<String> failedHosts = new ArrayList<>();
    List<String> pendingHosts = new ArrayList<>(hosts);
    while (true) {
      if (pendingHosts.removeAll(selectHostsWithRecord(name, pendingHosts))) {
        deadlineMillis = System.currentTimeMillis() + nextTimeoutSeconds * 1000L;
      }
      failedHosts.addAll(selectHostsWithRecord(HOST_FAILURES, pendingHosts));
      pendingHosts.removeAll(failedHosts);
      if (pendingHosts.isEmpty() || System.currentTimeMillis() >= deadlineMillis) {
        return hosts.stream()
            .filter(other -> pendingHosts.contains(other) || failedHosts.contains(other))
            .toList();
      }
      checkRunFailure();
      Thread.sleep(POLL_INTERVAL_MILLIS / 2);
    }
  }

  /** Says why {@code hosts} have no record, as far as that is known. */
  String describeMissingHosts(List<String> hosts) throws IOException {
    for (String other : hosts) {
      Optional<String> failure = findRecord(getHostFailureName(other), String.class);
      if (failure.isPresent()) {
        return String.join(" ", hosts) + ". " + failure.get();
      }
    }
    return String.join(" ", hosts) + lastReadError;
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  private List<String> selectHostsWithRecord(String name, List<String> hosts)
      throws IOException, InterruptedException {
    List<Boolean> hasRecords =
        Tasks.mapConcurrently(hosts, READ_THREAD_COUNT, other -> hasRecord(name + "/" + other));
    return IntStream.range(0, hosts.size()).filter(hasRecords::get).mapToObj(hosts::get).toList();
  }

  /**
   * Also returns false while the bucket is unreachable, as it is for a host that a fault has cut
   * off.
   */
  private boolean hasRecord(String name) throws IOException {
    Path file = getFile(name);
    if (store != null && !Files.exists(file)) {
      Optional<byte[]> content;
      try {
        content = store.get(prefix + name, MAX_RECORD_BYTES);
      } catch (UnreadableRecordException e) {
        throw e;
      } catch (IOException e) {
        lastReadError = ". The last error of the bucket was: " + e.getMessage();
        return false;
      }
      if (content.isPresent()) {
        writeAtomically(file, content.get());
      }
    }
    return Files.exists(file);
  }

  private void checkRunFailure() throws IOException {
    Optional<String> failure = findRecord(RUN_FAILURE, String.class);
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }

  private static String getHostFailureName(String hostName) {
    return HOST_FAILURES + "/" + hostName;
  }

  private Path getFile(String name) {
    return host.dataDirectory().resolve(prefix + name);
  }
}

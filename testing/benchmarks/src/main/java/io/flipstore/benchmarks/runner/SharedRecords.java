package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Write-once records that the hosts of a run share through the cluster's bucket: build ids, start
 * and end times, and results. A record never says what to run; each host takes that from its own
 * command line.
 */
final class SharedRecords implements AutoCloseable {
  private static final String FAILURE = "failure";

  private final Host host;
  private final String prefix;
  private final @Nullable BlobStore store;

  /** {@code scope} names the set-up or one measurement. */
  SharedRecords(Host host, String scope) throws IOException {
    this.host = host;
    prefix = "bench-records/" + scope + "/";
    store =
        host.isOnlyHost()
            ? null
            : BlobStore.open(
                Configuration.load(RunDirectory.getAdminConfigFile())
                    .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS));
  }

  static void writeAtomically(Path file, byte[] content) throws IOException {
    Files.createDirectories(file.getParent());
    Files.move(Files.write(Path.of(file + ".tmp"), content), file, StandardCopyOption.ATOMIC_MOVE);
  }

  void putRecord(String name, Object value) throws IOException {
    byte[] content = Json.toBytes(value);
    writeAtomically(getFile(name), content);
    if (store != null) {
      store.putWithLongRetries(prefix + name, content);
    }
  }

  /** Ends the waits of the other hosts. */
  void reportFailure(Exception failure) {
    try {
      if (!hasRecord(FAILURE)) {
        putRecord(FAILURE, "Host " + host.name() + " failed: " + failure.getMessage());
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  <T> Optional<T> findRecord(String name, Class<T> type) throws IOException {
    return hasRecord(name)
        ? Optional.of(Json.parse(Files.readAllBytes(getFile(name)), type))
        : Optional.empty();
  }

  /**
   * Also returns false while the bucket is unreachable, as it is for a host that a fault has cut
   * off.
   */
  boolean hasRecord(String name) throws IOException {
    Path file = getFile(name);
    if (store != null && !Files.exists(file)) {
      Optional<byte[]> content;
      try {
        content = store.get(prefix + name);
      } catch (IOException e) {
        return false;
      }
      if (content.isPresent()) {
        writeAtomically(file, content.get());
      }
    }
    return Files.exists(file);
  }

  <T> T awaitRecord(String name, Class<T> type) throws IOException, InterruptedException {
    Tasks.waitUntil(
        "the record " + prefix + name,
        host.settings().getInt("timeout"),
        700,
        () -> {
          Optional<String> failure = findRecord(FAILURE, String.class);
          if (failure.isPresent()) {
            throw new IOException(failure.get());
          }
          return hasRecord(name);
        });
    return findRecord(name, type).orElseThrow();
  }

  /** Returns the records {@code name/HOST} of the hosts with {@code role}. */
  <T> List<T> awaitHostRecords(String name, Role role, Class<T> type)
      throws IOException, InterruptedException {
    return Tasks.mapConcurrently(
        host.topology().getHosts(role), 1, other -> awaitRecord(name + "/" + other, type));
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  private Path getFile(String name) {
    return host.dataDirectory().resolve(prefix + name);
  }
}

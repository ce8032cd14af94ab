package io.flipstore.server.suppression;

import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.cluster.ServerAssignment;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Reads a list's file from the disk, the bucket or another server, whichever first has an intact
 * copy. Nothing is paced, because keys are served until the list has arrived. Thread-safe.
 */
final class ListSources {
  static final String PEER_PATH = "/v1/suppression/";

  private static final int MAX_PEER_COUNT = 8;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

  /** For this long after the bucket has failed, peers are asked before it. */
  private static final Duration BUCKET_BACKOFF = Duration.ofSeconds(30);

  /** Verifies a file's content. */
  @FunctionalInterface
  interface Decoder<T> {
    T decodeFile(byte[] content) throws IOException;
  }

  @FunctionalInterface
  private interface Source {
    InputStream openFile() throws IOException;
  }

  /** {@code isStored} is whether the disk has an intact copy. */
  record Result<T>(T value, boolean isStored) {}

  private final ListDirectory directory;
  private final BlobStore bucket;
  private final ServiceClient client;
  private final Supplier<ServerAssignment> assignment;
  private volatile long bucketFailureNanos = System.nanoTime() - BUCKET_BACKOFF.toNanos();

  ListSources(
      ListDirectory directory,
      BlobStore bucket,
      ServiceClient client,
      Supplier<ServerAssignment> assignment) {
    this.directory = directory;
    this.bucket = bucket;
    this.client = client;
    this.assignment = assignment;
  }

  /** Throws the bucket's error if no source has the file. */
  <T> Result<T> readFile(String table, Sha256 digest, Decoder<T> decoder) throws IOException {
    try {
      return new Result<>(decoder.decodeFile(directory.readFile(table, digest)), true);
    } catch (IOException missingOrDamaged) {
      return new Result<>(downloadFile(table, digest, decoder), false);
    }
  }

  private <T> T downloadFile(String table, Sha256 digest, Decoder<T> decoder) throws IOException {
    String key = new SuppressionStore(bucket, table).getFileKey(digest);
    Source bucketSource = () -> bucket.openRange(key, 0, Long.MAX_VALUE, PROGRESS_TIMEOUT);
    List<Source> sources = new ArrayList<>();
    for (ServerInfo peer : choosePeers()) {
      String path = PEER_PATH + table + "/" + digest;
      sources.add(() -> client.openStream(peer.httpAddress(), path, Map.of(), PROGRESS_TIMEOUT));
    }
    boolean isBackingOff = System.nanoTime() - bucketFailureNanos < BUCKET_BACKOFF.toNanos();
    sources.add(isBackingOff ? sources.size() : 0, bucketSource);
    String bucketError = "";
    for (Source source : sources) {
      try (InputStream input = source.openFile()) {
        return decoder.decodeFile(input.readNBytes(SuppressionSegment.MAX_FILE_BYTES));
      } catch (IOException | HttpException e) {
        if (source.equals(bucketSource)) {
          bucketFailureNanos = System.nanoTime();
          bucketError = Errors.describe(e);
        }
      }
    }
    throw new IOException("No peer supplied " + key + ", nor did the bucket: " + bucketError);
  }

  private List<ServerInfo> choosePeers() {
    ServerAssignment current = assignment.get();
    List<ServerInfo> peers = new ArrayList<>(current.getRouting().servers().values());
    peers.removeIf(
        peer -> peer.equals(current.getSelf()) || peer.state() == ServerState.UNAVAILABLE);
    Collections.shuffle(peers);
    return peers.subList(0, Math.min(peers.size(), MAX_PEER_COUNT));
  }
}

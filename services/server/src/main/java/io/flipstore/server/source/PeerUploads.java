package io.flipstore.server.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.format.PartitionIndex;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BlockingCalls;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.storage.PacedFile;
import io.flipstore.server.storage.Volumes;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Serves this server's verified files to its peers, within the transfer budget. Thread-safe. */
public final class PeerUploads {
  private static final String PATH_PREFIX = "/v1/files/";
  private static final String CONTENT_TYPE = "application/octet-stream";
  private static final String BUSY_CODE = "too_many_uploads";
  private static final String MISSING_CODE = "file_not_held";
  private static final int MAX_ACTIVE_UPLOADS = 4;
  private static final int SEND_BYTES = 128 << 10;

  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** For each upload's thread, when it last sent a chunk. */
  private final Map<Thread, AtomicLong> progressNanosByUpload = new HashMap<>();

  private final Volumes volumes;
  private final Supplier<Inventory> inventory;
  private final TransferStatistics statistics;
  private final RateLimiter uploadLimiter;

  public PeerUploads(
      Volumes volumes,
      Supplier<Inventory> inventory,
      TransferStatistics statistics,
      RateLimiter uploadLimiter) {
    this.volumes = volumes;
    this.inventory = inventory;
    this.statistics = statistics;
    this.uploadLimiter = uploadLimiter;
  }

  static String formatPath(FileKey file, long offset) {
    return PATH_PREFIX + file + "?offset=" + offset;
  }

  /** Returns whether {@code error} is a healthy peer's reason to ask another source. */
  static boolean isRoutineRefusal(HttpException error) {
    return error.getCode().equals(BUSY_CODE) || error.getCode().equals(MISSING_CODE);
  }

  public void addRoutes(HttpService service) {
    service.addRoute("GET", PATH_PREFIX + "{table}/{build}/{file}", this::sendFile);
  }

  private void sendFile(Exchange exchange) throws IOException {
    exchange.requireRight(Right.NODE);
    BuildKey build =
        new BuildKey(
            exchange.getPathParameter("table"), BuildId.parse(exchange.getPathParameter("build")));
    FileKey file = FileKey.parseFileName(build, exchange.getPathParameter("file"));
    if (file == null) {
      throw HttpException.createBadRequest("Expected the name of a manifest or a partition file");
    }

    try {
      if (file.isManifest()) {
        exchange.sendBytes(
            200,
            CONTENT_TYPE,
            BlockingCalls.runCall(
                () -> Files.readAllBytes(volumes.getPrimary().getDirectory().getFile(file))));
      } else {
        sendPartition(
            exchange, file, exchange.findQueryParameter("offset").map(Long::parseLong).orElse(0L));
      }
    } catch (NoSuchFileException e) {
      throw new HttpException(404, MISSING_CODE, "This server does not hold " + file);
    }
  }

  private void sendPartition(Exchange exchange, FileKey file, long startOffset) throws IOException {
    OpenPartition partition = inventory.get().getPartitions(file.build()).get(file.partition());
    if (partition == null) {
      throw new NoSuchFileException(file.toString());
    }
    AtomicLong progressNanos = beginUpload();
    try {
      BlockingCalls.runCall(() -> {
        copyFile(exchange, partition, startOffset, progressNanos);
        return true;
      });
    } finally {
      endUpload();
    }
  }

  private void copyFile(
      Exchange exchange, OpenPartition partition, long startOffset, AtomicLong progressNanos)
      throws IOException {
    Path path = partition.getPath();
    try (PacedFile input = volumes.getVolume(partition).openForReading(path)) {
      long sizeBytes = input.getSizeBytes();
      if (startOffset < 0
          || startOffset > sizeBytes
          || startOffset % PartitionIndex.ALIGNMENT_BYTES != 0) {
        throw HttpException.createBadRequest(
            "offset is %d, expected a multiple of %d up to %d"
                .formatted(startOffset, PartitionIndex.ALIGNMENT_BYTES, sizeBytes));
      }
      OutputStream output = exchange.startResponse(200, CONTENT_TYPE, sizeBytes - startOffset);
      byte[] bytes = new byte[SEND_BYTES];
      for (long offset = startOffset; offset < sizeBytes; ) {
        ByteBuffer chunk = input.readChunk(offset);
        int byteCount = chunk.remaining();
        if (byteCount == 0) {
          throw new EOFException(path + " was truncated during its upload");
        }
        uploadLimiter.acquireBytes(byteCount);
        while (chunk.hasRemaining()) {
          int length = Math.min(bytes.length, chunk.remaining());
          chunk.get(bytes, 0, length);
          output.write(bytes, 0, length);
        }
        offset += byteCount;
        statistics.uploadedBytes.add(byteCount);
        progressNanos.set(System.nanoTime());
      }
    }
  }

  /**
   * Aborts the uploads whose peers have stopped reading, or whose disks hang. The HTTP server has
   * no write timeout, but an interrupt closes the socket.
   */
  private void abortStalledUploads() {
    long nowNanos = System.nanoTime();
    progressNanosByUpload.forEach((thread, progressNanos) -> {
      if (nowNanos - progressNanos.get() > STALL_TIMEOUT_NANOS) {
        thread.interrupt();
      }
    });
  }

  private synchronized AtomicLong beginUpload() {
    abortStalledUploads();
    if (progressNanosByUpload.size() >= MAX_ACTIVE_UPLOADS) {
      throw new HttpException(503, BUSY_CODE, MAX_ACTIVE_UPLOADS + " uploads are running");
    }
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    progressNanosByUpload.put(Thread.currentThread(), progressNanos);
    return progressNanos;
  }

  private synchronized void endUpload() {
    progressNanosByUpload.remove(Thread.currentThread());
  }
}

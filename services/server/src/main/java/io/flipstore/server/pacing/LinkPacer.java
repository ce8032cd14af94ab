package io.flipstore.server.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Limits the bytes that a server receives, at the rate of a {@link LinkController}. Its thread
 * times small requests to peers: about one a second while idle, and up to 100 during a fast
 * download. Thread-safe.
 */
public final class LinkPacer implements AutoCloseable {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long IDLE_PROBE_PERIOD_NANOS = SECONDS.toNanos(2);
  private static final Duration PROBE_DELAY = Duration.ofMillis(20);

  /** Sends a request that the peer answers at once. */
  @FunctionalInterface
  public interface Prober {
    void probePeer(String address) throws IOException;
  }

  private final RateLimiter limiter = new RateLimiter(RateLimiter.UNLIMITED);
  private final LinkController controller = new LinkController();
  private final QueueDetector detector = new QueueDetector();
  private final LongAdder intervalBytes = new LongAdder();
  private final Thread thread =
      Thread.ofPlatform().name("link-pacer").daemon().unstarted(this::runLoop);
  private final Supplier<List<String>> peerAddresses;
  private final Prober prober;
  private volatile long requiredBytesPerSecond;

  public LinkPacer(Supplier<List<String>> peerAddresses, Prober prober) {
    this.peerAddresses = peerAddresses;
    this.prober = prober;
  }

  /** Until this is called, there is no limit. */
  public void start() {
    thread.start();
  }

  public void setRequiredRate(long bytesPerSecond) {
    requiredBytesPerSecond = bytesPerSecond;
  }

  public long getBytesPerSecond() {
    return limiter.getBytesPerSecond();
  }

  /** Counts received bytes, and blocks until more may be read. */
  public void acquireBytes(long byteCount) {
    intervalBytes.add(byteCount);
    limiter.acquireBytes(byteCount);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runLoop() {
    long idleProbeDueNanos = System.nanoTime();
    boolean isDownloading = false;
    try {
      while (true) {
        long startNanos = System.nanoTime();
        if (isDownloading) {
          List<String> peers = peerAddresses.get();
          while (System.nanoTime() - startNanos < INTERVAL_NANOS) {
            probePeers(peers, detector::addRoundTrip);
            Thread.sleep(PROBE_DELAY);
          }
        } else {
          if (startNanos - idleProbeDueNanos >= 0) {
            idleProbeDueNanos = startNanos + IDLE_PROBE_PERIOD_NANOS;
            List<String> peers = peerAddresses.get();
            detector.retainPeers(peers);
            probePeers(peers, detector::addIdleRoundTrip);
          }
          NANOSECONDS.sleep(INTERVAL_NANOS);
        }
        isDownloading = finishInterval((System.nanoTime() - startNanos) / 1e9);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the downloads were fast enough to cause a queue. */
  private boolean finishInterval(double seconds) {
    double bytesPerSecond = intervalBytes.sumThenReset() / seconds;
    controller.addInterval(bytesPerSecond, seconds, detector.finishInterval());
    long minBytesPerSecond = Math.max(RateController.MIN_BYTES_PER_SECOND, requiredBytesPerSecond);
    limiter.setBytesPerSecond(Math.max(controller.getBytesPerSecond(), minBytesPerSecond));
    return bytesPerSecond > RateController.MIN_BYTES_PER_SECOND / 2.0;
  }

  private void probePeers(List<String> peers, BiConsumer<String, Long> recorder) {
    for (String peer : peers) {
      long startNanos = System.nanoTime();
      try {
        prober.probePeer(peer);
        recorder.accept(peer, System.nanoTime() - startNanos);
      } catch (IOException | RuntimeException e) {
        // A failed peer says nothing about this link, and the coordinators report it.
      }
    }
  }
}

package io.flipstore.server.lookup.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class BlockingCallsTest {
  @Test
  void callThatIgnoresInterruptsHoldsNeitherItsCallerNorACarrierThread() throws Exception {
    CompletableFuture<Thread> callThread = new CompletableFuture<>();
    CompletableFuture<Boolean> diskResponse = new CompletableFuture<>();
    FutureTask<Boolean> handler =
        new FutureTask<>(() ->
            BlockingCalls.runCall(() -> {
              callThread.complete(Thread.currentThread());
              return diskResponse.join();
            }));
    Thread handlerThread = Thread.ofVirtual().start(handler);
    try {
      assertThat(callThread.get(60, SECONDS).isVirtual()).isFalse();

      handlerThread.interrupt();

      assertThatThrownBy(() -> handler.get(60, SECONDS))
          .hasCauseInstanceOf(InterruptedIOException.class);
    } finally {
      diskResponse.complete(true);
    }
  }
}

package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.retry.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupRecorderTest {
  @Test
  void listenerGetsNoNegativeLatencyFromAnEarlierClockReading() {
    ClientState state =
        new QueueingModel(ClientTransport.TCP, 1, 1, 10_000, 1).clients.get(0).state;
    List<Long> latenciesNanos = new ArrayList<>();
    state.lookupListener =
        (table, nanos, hitCount, absentCount, errorCount) -> latenciesNanos.add(nanos);
    Request<LookupResult[]> request =
        new Request<>(
            QueueingModel.TABLE,
            new byte[1][1],
            0,
            /* startNanos= */ 100,
            MILLISECOND,
            results -> results);
    request.results[0] = new LookupResult(1, null);

    new LookupRecorder(state).recordSuccess(request, /* nowNanos= */ 90);

    assertThat(latenciesNanos).containsExactly(0L);
  }
}

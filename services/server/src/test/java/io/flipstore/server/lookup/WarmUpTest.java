package io.flipstore.server.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.runtime.ByteSize;
import io.flipstore.server.lookup.request.LookupStatistics;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WarmUpTest {
  @ParameterizedTest
  @EnumSource
  void sendsItsLookupsOnBothTransports(LookupTransport transport) throws IOException {
    int lookupCount = 1000;

    LookupStatistics statistics =
        WarmUp.runLookups(
            new LookupSettings(1, transport, false, new ByteSize(1 << 20), lookupCount));

    assertThat(statistics.packets.getReceivedCount()).isGreaterThan(lookupCount * 8 / 10);
    assertThat(statistics.getLookupCount()).isGreaterThan(lookupCount * 9 / 10);
  }
}

package io.flipstore.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TicketKeyHolderTest {
  private final TicketKeyHolder holder = new TicketKeyHolder();

  @Test
  void instanceChangesOnlyWithTheKeys() throws IOException {
    TicketKey first = new TicketKey(1, new byte[32]);
    TicketKey second = new TicketKey(2, new byte[32]);
    TicketKeys keys = new TicketKeys(first, List.of(first, second));
    assertThat(holder.get()).isSameAs(TicketKeys.NONE);

    holder.updateKeys(keys);
    holder.updateKeys(Json.parse(Json.toBytes(keys), TicketKeys.class));
    holder.updateKeys(null);
    assertThat(holder.get()).isSameAs(keys);

    holder.updateKeys(new TicketKeys(second, keys.accepted()));
    assertThat(holder.get().current()).isEqualTo(second);
  }
}

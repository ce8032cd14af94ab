package io.flipstore.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void reservationsDoNotOverlap() throws IOException {
    try (PortReservation first = PortReservation.reservePorts(150);
        PortReservation second = PortReservation.reservePorts(150)) {
      assertThat(Math.abs(first.getFirstPort() - second.getFirstPort()))
          .isGreaterThanOrEqualTo(150);
    }
  }
}

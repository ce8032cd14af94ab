package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortReservationTest {
  @ParameterizedTest
  @CsvSource({
    "32768, 60999, 20000",
    "16000, 60999, 61000",
    "16000, 65535, 1100",
    "1024, 65535, 20000"
  })
  void prefersPortsOutsideEphemeralRange(int first, int last, int expectedPort) {
    assertThat(PortReservation.listCandidates(100, new PortReservation.PortRange(first, last)))
        .startsWith(expectedPort);
  }

  @Test
  void reservationsDoNotOverlap() throws IOException {
    try (PortReservation first = PortReservation.reservePorts(150);
        PortReservation second = PortReservation.reservePorts(150)) {
      assertThat(Math.abs(first.getFirstPort() - second.getFirstPort()))
          .isGreaterThanOrEqualTo(150);
    }
  }
}

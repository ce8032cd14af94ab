package io.flipstore.server.lookup.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.wire.RoutingPush;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoutingValidityTest {
  @Test
  void reportsWhichLeasesHaveEndedInPlaceOfTheAge() {
    RoutingValidity validity =
        new RoutingValidity(0, SECONDS.toNanos(10), SECONDS.toNanos(20), SECONDS.toNanos(30));

    assertThat(LongStream.of(9, 10, 20, 30).map(SECONDS::toNanos).mapToObj(validity::getAgeMillis))
        .containsExactly(
            9000,
            RoutingPush.AGE_PARTLY_EXPIRED,
            RoutingPush.AGE_OVERRIDDEN,
            RoutingPush.AGE_WITHOUT_LEASE);
  }

  @Test
  void freshRoutingKeepsItsAgeAfterTheLeasesOnOneVersionHaveEnded() {
    RoutingValidity validity = new RoutingValidity(0, 0, SECONDS.toNanos(20), Long.MIN_VALUE);

    assertThat(validity.getAgeMillis(SECONDS.toNanos(1))).isEqualTo(1000);
  }

  @Test
  void delayOfAPushChangesNoCode() {
    assertThat(new RoutingPush(1, RoutingPush.AGE_PARTLY_EXPIRED, List.of()).getAgeMillisAfter(1))
        .isEqualTo(RoutingPush.AGE_PARTLY_EXPIRED);
  }
}

package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.flipstore.protocol.Durations;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @Property(seed = "1")
  void durationsRoundTrip(@ForAll @LongRange(min = -Long.MAX_VALUE) long nanos) {
    Duration duration = Duration.ofNanos(nanos);
    assertThat(Durations.parse(Durations.format(duration))).isEqualTo(duration);
  }

  @ParameterizedTest
  @CsvSource({"0, PT0S", "500ms, PT0.5S", "1.5s, PT1.5S", "1h30m, PT90M", "7d, PT168H"})
  void parsesDuration(String text, Duration expected) {
    assertThat(Durations.parse(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"4096, 4096", "100MB, 100000000", "1.5 kb, 1500", "2GiB, 2147483648"})
  void parsesSize(String text, long expectedBytes) {
    assertThat(ByteSize.parse(text).bytes()).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"999, 999 B", "1500, 1.5 KB", "999999, 1.0 MB"})
  void formatsSize(long bytes, String expected) {
    assertThat(ByteSize.format(bytes)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ten", "5x", "1e3", "999999999999d", "99999999PB"})
  void rejectsInvalidText(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse(text));
    assertThatIllegalArgumentException().isThrownBy(() -> ByteSize.parse(text));
  }
}

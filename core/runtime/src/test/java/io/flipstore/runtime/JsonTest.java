package io.flipstore.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.auth.Right;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void readsBinaryValueOfAnySize() throws IOException {
    Map<String, byte[]> image = Map.of("snapshot", new byte[16 << 20]);

    assertThat(Json.parse(Json.toBytes(image), Image.class).snapshot().length).isEqualTo(16 << 20);
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Image(byte[] snapshot) {}

  public record Sample(
      BuildId buildId, Duration maxAge, boolean isReady, Right right, Map<BuildId, Long> sizes) {
    public long getTotalBytes() {
      return 1;
    }

    public boolean isEmpty() {
      return false;
    }
  }

  @Test
  void mapsOnlyRecordComponents() throws IOException {
    BuildId buildId = new BuildId(255);
    Sample sample =
        new Sample(buildId, Duration.ofSeconds(90), true, Right.READ, Map.of(buildId, 7L));

    assertThat(Json.toText(sample))
        .isEqualTo(
            """
            {"build_id":"00000000000000ff","max_age":"1m30s","is_ready":true,"right":"read",\
            "sizes":{"00000000000000ff":7}}\
            """);
    assertThat(Json.parse(Json.toBytes(sample), Sample.class)).isEqualTo(sample);
  }

  @Test
  void ignoresUnknownProperties() throws IOException {
    byte[] json = "{\"is_ready\":true,\"added_later\":1}".getBytes(UTF_8);
    assertThat(Json.parse(json, Sample.class).isReady()).isTrue();
  }

  @Test
  void rejectsNullDocument() {
    assertThatIOException().isThrownBy(() -> Json.parse("null".getBytes(UTF_8), Sample.class));
  }
}

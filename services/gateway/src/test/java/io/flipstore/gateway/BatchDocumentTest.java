package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupResult;
import io.flipstore.gateway.ResultDocument.Encoding;
import io.flipstore.runtime.Json;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchDocumentTest {
  @ParameterizedTest
  @EnumSource
  void equalsTheResultDocumentAndHasItsAnnouncedLength(Encoding encoding) throws IOException {
    byte[] binary = new byte[100_001];
    new Random(1).nextBytes(binary);
    List<LookupResult> results =
        Stream.of(
                null,
                new byte[0],
                new byte[200_000],
                binary,
                "a\"\\\n\u00e9\u20ac\ud83d\ude00".repeat(30_000).getBytes(UTF_8),
                null)
            .map(value -> new LookupResult(7, value))
            .toList();
    List<String> keys = List.of("", "\"", "\0", "\ud83d\ude00", "a\\", "last");

    BatchDocument document = new BatchDocument("t", keys, results, encoding);
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    document
        .streamContent()
        .forEachRemaining(chunk -> {
          assertThat(chunk.content().readableBytes()).isLessThan(200_000);
          json.writeBytes(ByteBufUtil.getBytes(chunk.content()));
        });

    assertThat(document.getByteCount()).isEqualTo(json.size());
    assertThat(Json.parse(json.toByteArray(), ResultDocument.class))
        .isEqualTo(ResultDocument.create("t", keys, results, encoding));
  }
}

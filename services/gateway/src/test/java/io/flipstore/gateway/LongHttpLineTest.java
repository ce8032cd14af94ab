package io.flipstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection replaces its decoder after a long line, and must lose no pipelined input. */
class LongHttpLineTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @ParameterizedTest
  @ValueSource(ints = {2000, 2100, 3000, 3500, 7000})
  void answersAPipelineWithLongLinesInOrder(int paddingBytes) throws IOException {
    gateway.startListeners(null, null, false);
    String padding = "%61".repeat(paddingBytes / 3);
    String requests =
        """
        HEAD /v1/tables/t/keys/PADDING HTTP/1.1

        GET /v1/tables/t/keys/second HTTP/1.1
        X-Padding: PADDING

        POST /v1/tables/t/batch HTTP/1.1
        Transfer-Encoding: chunked

        12;x=PADDING
        {"keys":["third"]}
        0

        HEAD /v1/tables/unknown/keys/a HTTP/1.1

        GET /v1/tables/t/keys/last HTTP/1.1

        """
            .replace("PADDING", padding)
            .replace("\n", "\r\n");

    String responses = GatewayFixture.exchangeText(gateway.httpPort, requests.repeat(20));

    assertThat(responses.replaceAll("HTTP/1\\.1 (\\d+) .*\r\n(.+\r\n)*\r\n", "<$1>"))
        .isEqualTo(
            ("<200><200>second<200>{\"table\":\"t\",\"version\":1,\"results\":"
                    + "[{\"key\":\"third\",\"value\":\"third\"}]}<422><200>last")
                .repeat(20));
  }
}

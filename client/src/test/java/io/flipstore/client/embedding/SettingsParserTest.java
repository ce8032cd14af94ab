package io.flipstore.client.embedding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsParserTest {
  @TempDir Path directory;

  @Test
  void resolvesPathsAgainstFileAndAppliesOverrides() throws IOException {
    Path file =
        writeFile(
            """
            bootstrap: ["one:1, two:2", "[::1]:3"]
            zone: a
            token_file: secrets/token
            tls: {ca_file: ca.pem}
            server: {unrelated: 1}
            client: {timeout: 1m30s, min_hedge_delay: 0.25ms, hedge_budget: 0}
            """);
    ClientSettings settings = SettingsParser.parseFile(file, Map.of("zone", "b"));
    assertThat(settings.bootstrap()).containsExactly("one:1", "two:2", "[::1]:3");
    assertThat(settings.zone()).isEqualTo("b");
    assertThat(settings.tokenFile()).isEqualTo(directory.resolve("secrets/token"));
    assertThat(settings.caFile()).isEqualTo(directory.resolve("ca.pem"));
    assertThat(settings.timeout()).hasSeconds(90);
    assertThat(settings.minHedgeDelay()).hasNanos(250_000);
    assertThat(settings.hedgeBudget()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "zone: a | bootstrap is missing",
        "bootstrap: host | expected HOST:PORT",
        "text | not a YAML mapping",
        "secret_key: [hidden | invalid YAML at line",
        "{bootstrap: 'h:1', client: {timeout: 5}} | client.timeout",
        "{bootstrap: 'h:1', client: {timeout: 0s}} | positive duration",
        "{bootstrap: 'h:1', client: {ping_interval: 0s}} | Invalid setting client.ping_interval",
        "{bootstrap: 'h:1', client: {time_out: 5s}} | Invalid setting client.time_out",
        "{bootstrap: 'h:1', client.time_out: 5s} | unknown name, expected one of [bootstrap_timeout,",
        "{bootstrap: 'h:1', tls: ca.pem} | expected a YAML mapping",
        "{bootstrap: 'h:1', token_file: [hidden]} | expected a single value",
        "{bootstrap: 'h:1', client: {hedge_budget: NaN}} | client.hedge_budget",
        "{bootstrap: 'h:1', client: {min_hedge_delay: 2s, max_hedge_delay: 1s}} | at most max_hedge_delay",
        "{bootstrap: 'h:1', tls: {ca: ca.pem}} | requires tls.ca_file"
      })
  void namesInvalidSetting(String content, String expectedMessage) throws IOException {
    Path file = writeFile(content);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SettingsParser.parseFile(file, Map.of()))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("hidden");
  }

  @ParameterizedTest
  @ValueSource(strings = {"no", "01", "1e3", "2027-01-08"})
  void readsZoneAsWritten(String zone) throws IOException {
    Path file = writeFile("\uFEFFbootstrap: 'h:1'\r\nzone: " + zone);
    assertThat(SettingsParser.parseFile(file, Map.of()).zone()).isEqualTo(zone);
  }

  @Test
  void prefersNestedValueToDottedName() {
    ClientSettings settings =
        SettingsParser.parseValues(
            Map.of(
                "bootstrap",
                "h:1",
                "client.timeout",
                "2s",
                "client.io_threads",
                4,
                "client",
                Map.of("timeout", "3s")));
    assertThat(settings.timeout()).hasSeconds(3);
    assertThat(settings.ioThreads()).isEqualTo(4);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("client.yaml"), content);
  }
}

package io.flipstore.benchmarks.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  static final Path SCENARIOS = Path.of("scenarios");

  @Test
  void everyScenarioIsValid() throws IOException {
    try (Stream<Path> files = Files.list(SCENARIOS)) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(file -> {
            Settings settings = Settings.readScenario(SCENARIOS, file.toString());
            List<String> overrides =
                settings.getList("variants").stream().filter(word -> !word.equals("--")).toList();
            assertThat(
                    new Topology(Runner.createVariant(settings, overrides)).getBootstrapServers())
                .isNotEmpty();
          });
    }
  }

  @Test
  void extendsListSetting() throws IOException {
    Settings settings =
        Settings.readScenario(SCENARIOS, "defaults")
            .withOverrides(List.of("client_settings+=timeout=2s", "client_settings+=zone=a"));
    assertThat(settings.getText("client_settings")).isEqualTo("timeout=2s zone=a");
  }

  @Test
  void parsesStepWithItsOwnServers() {
    assertThat(Step.parseSteps(List.of("kill:40:zone:server-(?:a|b)-.*")))
        .containsExactly(new Step(Step.Action.KILL, 40, "zone", "server-(?:a|b)-.*"));
  }

  @ParameterizedTest
  @CsvSource({
    "rat=1,Unknown setting",
    "rate=fast,Invalid rate",
    "rate,expected NAME=VALUE",
    "window=0,at least 1",
    "echo_transport=sctp,expected tcp or udp",
    "single_client_processes=9,Invalid clients",
    "keys=5,is fixed",
    "servers_per_process=2,is fixed",
    "steps=kill,kill:SECONDS",
    "steps=start-swap swap,a swap is running",
    "steps=await-swaps,no swap is running"
  })
  void rejectsInvalidOverride(String override, String expectedMessage) throws IOException {
    Settings settings = Settings.readScenario(SCENARIOS, "swap");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Runner.createVariant(settings, List.of(override)))
        .withMessageContaining(expectedMessage);
  }
}

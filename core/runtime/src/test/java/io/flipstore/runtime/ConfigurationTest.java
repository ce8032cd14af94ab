package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.runtime.auth.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationTest {
  record Settings(
      Duration timeout, long maxBytes, boolean isEnabled, List<String> hosts, Path file) {
    static final Settings DEFAULTS = new Settings(Duration.ofSeconds(5), 10, true, List.of(), null);

    Settings {
      if (maxBytes <= 0) {
        throw new IllegalArgumentException("max_bytes must be positive");
      }
    }
  }

  @TempDir Path directory;

  @Test
  void appliesFileThenOverridesToDefaults() throws IOException {
    Configuration configuration =
        loadYaml("test: {max_bytes: 2MB, is_enabled: true, file: data/x.pem}")
            .withOverrides(List.of("test.is_enabled=false", "test.hosts=[a:1, b:2]"));

    assertThat(configuration.getSection("test", Settings.DEFAULTS))
        .isEqualTo(
            new Settings(
                Duration.ofSeconds(5),
                2_000_000,
                false,
                List.of("a:1", "b:2"),
                directory.resolve("data/x.pem")));
    assertThat(configuration.getSection("absent", Settings.DEFAULTS)).isSameAs(Settings.DEFAULTS);
  }

  @Test
  void keepsScalarsAsWritten() throws IOException {
    Configuration configuration = loadYaml("zone: no\ncluster_id: 0123");
    configuration.write(directory.resolve("copy.yaml"));
    Configuration copy = Configuration.load(directory.resolve("copy.yaml"));

    assertThat(copy.findZone()).contains("no");
    assertThat(copy.getClusterId()).isEqualTo("0123");
  }

  @Test
  void acceptsAlternativeFormsOfScalars() throws IOException {
    Configuration configuration =
        loadYaml("{size: 2KiB, flag: True, empty: '', rights: [Read, ADMIN, 1]}");

    assertThat(configuration.getValue("size", ByteSize.class)).isEqualTo(new ByteSize(2048));
    assertThat(configuration.getValue("size", Integer.class)).isEqualTo(2048);
    assertThat(configuration.getValue("flag", Boolean.class)).isTrue();
    assertThat(configuration.getValue("empty", Boolean.class)).isFalse();
    assertThat(configuration.getValue("empty", Integer.class)).isZero();
    assertThat(configuration.getValue("rights", Right[].class))
        .containsExactly(Right.READ, Right.ADMIN, Right.PUBLISH);
  }

  @Test
  void namesIndexOfInvalidListElement() {
    assertThatThrownBy(
            () -> loadYaml("coordinators: [{id: a, address: 'h:1'}, {id: b}]").getCoordinators())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("coordinators[1]", "address is required");
  }

  @Test
  void emptyOverrideRemovesSetting() throws IOException {
    assertThat(loadYaml("tls: {ca_file: ca.pem}").withOverrides(List.of("tls=")).findTls())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "test.timeot=5s, test.timeot",
    "test.timeout=5, Invalid duration",
    "test.timeout=-5s, must not be negative",
    "test.max_bytes=many, test.max_bytes",
    "test.max_bytes=1.5, test.max_bytes",
    "test.max_bytes=0, must be positive",
    "test.is_enabled=maybe, test.is_enabled",
    "test=5, Invalid setting test",
    "test.hosts=[a, not a valid YAML",
    "test.timeout, expected NAME=VALUE"
  })
  void rejectsInvalidSetting(String override, String expectedMessage) {
    assertThatThrownBy(() ->
            Configuration.createEmpty()
                .withOverrides(List.of(override))
                .getSection("test", Settings.DEFAULTS))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void syntaxErrorNamesLineWithoutQuotingIt() {
    assertThatThrownBy(() -> loadYaml("zone: a\nsecret_key: hunter2: x\n"))
        .hasMessageContainingAll("config.yaml", "line 2")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void rejectsDuplicateSetting() {
    assertThatThrownBy(() -> loadYaml("zone: a\nzone: b\n")).hasMessageContaining("Duplicate");
  }

  @Test
  void reportsMissingFileAndMissingSetting() {
    assertThatThrownBy(() -> Configuration.load(directory.resolve("absent.yaml")))
        .hasMessageContainingAll("absent.yaml", "no such file");
    assertThatThrownBy(() -> loadYaml("zone: a").getCoordinators())
        .hasMessageContainingAll("coordinators is missing", "config.yaml");
  }

  private Configuration loadYaml(String text) throws IOException {
    return Configuration.load(Files.writeString(directory.resolve("config.yaml"), text));
  }
}

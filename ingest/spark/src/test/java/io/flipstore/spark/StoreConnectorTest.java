package io.flipstore.spark;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreConnectorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "blob_store: {buckt: b}, Invalid setting blob_store.buckt",
    "blob_store: {secret_key: [hidden, invalid YAML at line 1",
    "blob_store: {secret_key: hidden}, must be set together",
    "blob_store: {ca_file: absent.pem}, absent.pem"
  })
  void namesInvalidSettingWithoutQuotingSecrets(String content, String expectedMessage)
      throws IOException {
    Path file = Files.writeString(directory.resolve("config.yaml"), content);
    assertThatIOException()
        .isThrownBy(() -> StoreConnector.load(file))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("hidden");
  }
}

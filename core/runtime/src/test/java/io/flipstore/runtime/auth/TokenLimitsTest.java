package io.flipstore.runtime.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenLimitsTest {
  private static final TokenLimits LIMITS = new TokenLimits(Priority.BATCH, 500L);
  private static final TokenSet TOKENS =
      TokenSet.EMPTY.withToken("job", "secret", List.of(Right.READ), List.of("*"));

  @TempDir private Path directory;

  @Test
  void limitsOnlyAppendASectionToTheFile() throws IOException {
    String plain = writeText(TOKENS);
    assertThat(plain).doesNotContain("limits", "priority");
    assertThat(loadText(plain).getLimits("job")).isEqualTo(TokenLimits.NONE);
    String limited = writeText(TOKENS.withLimits("job", LIMITS));
    assertThat(limited).startsWith(plain + "limits:");
    assertThat(loadText(limited).getLimits("job")).isEqualTo(LIMITS);
    TokenLimits batchOnly = new TokenLimits(Priority.BATCH, null);
    assertThat(loadText(writeText(TOKENS.withLimits("job", batchOnly))).getLimits("job"))
        .isEqualTo(batchOnly);
  }

  @Test
  void limitsEndWithTheirToken() throws IOException {
    assertThat(writeText(TOKENS.withLimits("job", LIMITS).withoutToken("job")))
        .doesNotContain("limits");
    assertThat(
            loadText(writeText(TOKENS) + "limits: [{name: removed, priority: batch}]")
                .getLimits("removed"))
        .isEqualTo(TokenLimits.NONE);
  }

  @Test
  void refusesARateBelowOne() {
    assertThatThrownBy(
            () -> loadText(writeText(TOKENS) + "limits: [{name: job, max_keys_per_second: 0}]"))
        .hasMessageContaining("max_keys_per_second is 0, expected at least 1");
  }

  private String writeText(TokenSet tokens) throws IOException {
    tokens.write(directory.resolve("tokens.yaml"));
    return Files.readString(directory.resolve("tokens.yaml"));
  }

  private TokenSet loadText(String text) throws IOException {
    return TokenSet.load(Files.writeString(directory.resolve("tokens.yaml"), text));
  }
}

package io.flipstore.runtime.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "READ, cookies, READ, cookies, true",
    "READ, cookies, READ, emails, false",
    "READ, *, PUBLISH, cookies, false",
    "PUBLISH, *, READ, cookies, false",
    "ADMIN, cookies, PUBLISH, cookies, true",
    "ADMIN, cookies, ADMIN, *, false",
    "ADMIN, *, NODE, *, false",
    "NODE, *, PUBLISH, cookies, false"
  })
  void appliesRightsPerTable(
      Right granted, String scope, Right requested, String table, boolean expected) {
    TokenSet tokens =
        TokenSet.EMPTY.withToken("holder", "secret", List.of(granted), List.of(scope));
    assertThat(tokens.authenticate("secret").orElseThrow().hasRight(requested, table))
        .isEqualTo(expected);
  }

  @Test
  void reloadsValidFileAndIgnoresInvalidOne() throws IOException {
    Path file = directory.resolve("tokens.yaml");
    createTokens("old-secret").write(file);
    assertThat(file).content().doesNotContain("old-secret");

    try (TokenStore store =
        TokenStore.open(Configuration.createEmpty().withSetting("tokens_file", file))) {
      TokenSet initial = store.getSnapshot();
      Files.writeString(file, "tokens: [");
      await().during(Duration.ofMillis(1500)).until(() -> initial.equals(store.getSnapshot()));

      createTokens("new-secret").write(file);
      await().until(() -> store.getSnapshot().authenticate("new-secret").isPresent());
      assertThat(store.getSnapshot().authenticate("old-secret")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, cookies, true", "true, cookies, false", "true, *, true", "true, none, true"})
  void limitsMetricsIfUnreadableTablesAreHidden(boolean hides, String table, boolean isAllowed) {
    Principal principal =
        TokenSet.EMPTY
            .withToken("holder", "secret", List.of(Right.READ), List.of(table))
            .authenticate("secret")
            .orElseThrow();
    try (TokenStore store =
        TokenStore.open(
            Configuration.createEmpty()
                .withOverrides(List.of("hide_unreadable_tables=" + hides)))) {
      assertThat(catchThrowable(() -> store.checkMetricsAccess(principal)) == null)
          .isEqualTo(isAllowed);
    }
  }

  @Test
  void rejectsNewerFormat() throws IOException {
    Path file =
        Files.writeString(directory.resolve("tokens.yaml"), "format_version: 2\ntokens: []");
    assertThatThrownBy(() -> TokenSet.load(file)).hasMessageContaining("expected 1, found 2");
  }

  private static TokenSet createTokens(String token) {
    return TokenSet.EMPTY.withToken("reader", token, List.of(Right.READ), List.of("*"));
  }
}

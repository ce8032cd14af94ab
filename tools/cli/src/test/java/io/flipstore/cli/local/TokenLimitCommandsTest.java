package io.flipstore.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.cli.Main;
import io.flipstore.runtime.auth.Priority;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenLimitCommandsTest {
  @TempDir private Path directory;

  @BeforeEach
  void createToken() throws IOException {
    TokenSet.EMPTY.write(directory.resolve("tokens.yaml"));
    assertThat(runToken("create job --rights read --priority batch --max-keys-per-second 500"))
        .isZero();
  }

  @Test
  void updateChangesOnlyTheGivenLimit() {
    assertThat(loadTokens().getLimits("job")).isEqualTo(new TokenLimits(Priority.BATCH, 500L));
    assertThat(runToken("update job --max-keys-per-second 9")).isZero();
    assertThat(loadTokens().getLimits("job")).isEqualTo(new TokenLimits(Priority.BATCH, 9L));
    assertThat(runToken("update job --unlimited")).isZero();
    assertThat(loadTokens().getLimits("job")).isEqualTo(new TokenLimits(Priority.BATCH, null));
    assertThat(runToken("update job --priority interactive")).isZero();
    assertThat(loadTokens().getLimits("job")).isEqualTo(TokenLimits.NONE);
  }

  @Test
  void wrongUsageChangesNothing() {
    assertThat(runToken("create other --rights read --max-keys-per-second 0")).isEqualTo(2);
    assertThat(runToken("create other --rights read --priority low")).isEqualTo(2);
    assertThat(runToken("update job")).isEqualTo(2);
    assertThat(runToken("update job --unlimited --max-keys-per-second 1")).isEqualTo(2);
    assertThat(runToken("update other --unlimited")).isEqualTo(1);
    assertThat(loadTokens().getPrincipals()).hasSize(1);
    assertThat(loadTokens().getLimits("job")).isEqualTo(new TokenLimits(Priority.BATCH, 500L));
  }

  private TokenSet loadTokens() {
    return TokenSet.load(directory.resolve("tokens.yaml"));
  }

  private int runToken(String arguments) {
    String[] array =
        Stream.concat(
                Stream.of(("token " + arguments).split(" ", -1)), Stream.of("--dir=" + directory))
            .toArray(String[]::new);
    PrintWriter output = new PrintWriter(new StringWriter());
    return Main.createCommandLine(array).setOut(output).setErr(output).execute(array);
  }
}

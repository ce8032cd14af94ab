package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableNameConverter;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Priority;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create, list, update and revoke tokens.")
final class TokenCommand {
  record TokenSummary(
      String name,
      List<Right> rights,
      List<String> tables,
      Priority priority,
      @Nullable Long maxKeysPerSecond) {}

  static final class CommonOptions {
    @Mixin LocalDirectoryOption directoryOption;
    @Mixin OutputOptions output;

    void updateTokens(UnaryOperator<TokenSet> update) throws IOException {
      ClusterFiles files = new ClusterFiles(directoryOption.directory);
      try {
        files.updateTokens(update);
      } catch (IllegalArgumentException e) {
        throw new UsageException(e);
      }
      printTokensUpdate(files, output);
    }
  }

  static void printTokensUpdate(ClusterFiles files, OutputOptions output) {
    output.printProgress(
        "Updated " + files.getTokensFile() + ". Copy it to any other hosts; no restart is needed.");
  }

  @Command(name = "create", description = "Create a token and print it. Only its hash is stored.")
  void createToken(
      @Parameters(paramLabel = "NAME", description = "The holder, as the audit log shows it.")
          String name,
      @Option(
              names = "--rights",
              required = true,
              split = ",",
              paramLabel = "RIGHT",
              description = "read, publish, admin or node.")
          List<Right> rights,
      @Option(
              names = "--tables",
              split = ",",
              paramLabel = "TABLE",
              converter = TableNameConverter.class,
              description = "Default: all tables.")
          @Nullable List<String> tables,
      @Mixin TokenLimitOptions limits,
      @Mixin CommonOptions options)
      throws IOException {
    String token = TokenSet.generateToken();
    List<String> scope = Objects.requireNonNullElse(tables, List.of(Principal.ALL_TABLES));
    options.updateTokens(tokens ->
        tokens
            .withToken(name, token, rights, scope)
            .withLimits(name, limits.applyTo(TokenLimits.NONE)));
    options.output.printResult(Map.of("name", name, "token", token), () -> token);
    if (options.output.hasWriteFailed()) {
      options.updateTokens(tokens -> tokens.withoutToken(name));
      throw new IOException(
          OutputOptions.WRITE_FAILURE + ", so token " + name + " was not created");
    }
  }

  @Command(name = "revoke", description = "Remove a token.")
  void revokeToken(@Parameters(paramLabel = "NAME") String name, @Mixin CommonOptions options)
      throws IOException {
    options.updateTokens(tokens -> tokens.withoutToken(name));
    options.output.printResult(Map.of("revoked", name), () -> "Revoked " + name);
  }

  @Command(name = "update", description = "Change a token's priority or rate.")
  void updateToken(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin TokenLimitOptions limits,
      @Option(names = "--unlimited", description = "Remove its --max-keys-per-second.")
          boolean removesRate,
      @Mixin CommonOptions options)
      throws IOException {
    if (removesRate && limits.hasRate()) {
      throw new UsageException("--unlimited and --max-keys-per-second exclude each other");
    }
    if (!removesRate && !limits.hasRate() && !limits.hasPriority()) {
      throw new UsageException("Expected --priority, --max-keys-per-second or --unlimited");
    }
    options.updateTokens(tokens -> {
      TokenLimits updated = limits.applyTo(tokens.getLimits(name));
      return tokens.withLimits(
          name, removesRate ? new TokenLimits(updated.priority(), null) : updated);
    });
    options.output.printResult(Map.of("updated", name), () -> "Updated " + name);
  }

  @Command(name = "list", description = "List the tokens' names, rights and limits.")
  void listTokens(@Mixin CommonOptions options) {
    TokenSet tokens =
        TokenSet.load(new ClusterFiles(options.directoryOption.directory).getTokensFile());
    List<TokenSummary> summaries =
        tokens.getPrincipals().stream()
            .map(token -> summarizeToken(token, tokens.getLimits(token.name())))
            .toList();
    options.output.printResult(
        Map.of("tokens", summaries),
        () -> summaries.stream().map(TokenCommand::formatToken).collect(Collectors.joining("\n")));
  }

  private static TokenSummary summarizeToken(Principal token, TokenLimits limits) {
    return new TokenSummary(
        token.name(), token.rights(), token.tables(), limits.priority(), limits.maxKeysPerSecond());
  }

  private static String formatToken(TokenSummary token) {
    return "%-24s %s on %s".formatted(token.name(), token.rights(), token.tables())
        + (token.priority() == Priority.BATCH ? ", batch priority" : "")
        + (token.maxKeysPerSecond() == null
            ? ""
            : ", at most " + token.maxKeysPerSecond() + " keys/s");
  }
}

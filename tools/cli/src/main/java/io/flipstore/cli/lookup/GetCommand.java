package io.flipstore.cli.lookup;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableNameConverter;
import io.flipstore.cli.UsageException;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.internal.ClientSettings;
import io.flipstore.client.internal.ClusterClient;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.gateway.ResultDocument;
import io.flipstore.gateway.ResultDocument.Encoding;
import io.flipstore.gateway.ResultDocument.KeyResult;
import io.flipstore.service.Configuration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Look up keys, all in one version of a table.")
final class GetCommand implements Callable<Integer> {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Mixin private ConfigOptions configOptions;
  @Mixin private OutputOptions outputOptions;

  @Parameters(
      index = "0",
      paramLabel = "TABLE",
      converter = TableNameConverter.class,
      description = "Table name.")
  private String table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "Keys. Put -- before them if one starts with a hyphen.")
  private List<String> keys;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Read as a client of this zone does.")
  private @Nullable String zone;

  @Option(
      names = "--min-version",
      paramLabel = "VERSION",
      description = "Lowest acceptable version.")
  private long minVersion;

  @Option(names = "--base64", description = "Take keys and print values in Base64.")
  private boolean isBase64;

  @Override
  public Integer call() {
    checkArgumentDecoding();
    ResultDocument document;
    try (FlipstoreClient client = ClusterClient.connect(loadSettings())) {
      document = lookUpKeys(client);
    }
    if (!outputOptions.isJson()) {
      outputOptions.printProgress("Table " + table + ", version " + document.version());
    }
    outputOptions.printResult(
        document,
        () ->
            document.results().stream()
                .map(GetCommand::formatResult)
                .collect(Collectors.joining("\n")));
    return 0;
  }

  /** The JVM replaces argument bytes that the locale cannot decode, which would change the key. */
  private void checkArgumentDecoding() {
    if (keys.stream().anyMatch(key -> key.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
      throw new UsageException(
          "A key is not valid text in this locale. Use a UTF-8 locale, or pass the keys with --base64");
    }
  }

  private ClientSettings loadSettings() {
    Configuration configuration = configOptions.loadConfiguration();
    // A JVM that has just started may need longer than the library's default timeout.
    String timeout = configuration.findValue("client.timeout", String.class).orElse("5s");
    return ClientConfigurations.createSettings(
        configuration.withOverrides(List.of("client.warm_up=false", "client.timeout=" + timeout)),
        zone);
  }

  private ResultDocument lookUpKeys(FlipstoreClient client) {
    Encoding encoding = isBase64 ? Encoding.BASE64 : Encoding.UTF8;
    try {
      List<byte[]> keyBytes = keys.stream().map(encoding::decodeKey).toList();
      return ResultDocument.create(
          table, keys, client.getAll(table, keyBytes, minVersion), encoding);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }

  private static String formatResult(KeyResult result) {
    String value = result.value();
    String prefix =
        escapeControls(result.key()) + (result.encoding() == null ? "\t" : "\t(base64) ");
    return prefix + (value == null ? "(absent)" : escapeControls(value));
  }

  /** Keeps stored bytes from acting as terminal commands or as line breaks. */
  private static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }
}

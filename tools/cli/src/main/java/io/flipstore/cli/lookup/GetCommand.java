package io.flipstore.cli.lookup;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.flipstore.builder.BuildInspector;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableParameter;
import io.flipstore.cli.UsageException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.factory.ClassPreloader;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.format.Manifest;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.gateway.ResultDocument;
import io.flipstore.gateway.ResultDocument.Encoding;
import io.flipstore.gateway.ResultDocument.KeyResult;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  @Mixin private TableParameter table;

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

  @Option(
      names = "--build",
      paramLabel = "BUILD_ID",
      description = "Read this build, published or not, from the bucket.")
  private @Nullable BuildId buildId;

  @Option(
      names = "--explain",
      description = "Also print the servers that were asked, and where the time went.")
  private boolean isExplained;

  private record VersionDocument(
      String table, long version, String buildId, List<KeyResult> results) {}

  private record ExplainedDocument(
      @JsonUnwrapped VersionDocument result, Explainer.Document explanation) {}

  private record BuildDocument(String table, BuildId buildId, List<KeyResult> results) {}

  @Override
  public Integer call() throws IOException {
    checkArgumentDecoding();
    if (buildId != null) {
      List<KeyResult> results = readBuild(buildId);
      printResults(
          new BuildDocument(table.getName(), buildId, results), "build " + buildId, results);
      return 0;
    }
    ClientSettings settings = loadSettings();
    ClassPreloader.finishLoading(settings);
    Explainer explainer = new Explainer();
    try (EmbeddedClient client = ClientFactory.connect(settings)) {
      VersionDocument document = lookUpKeys(client, settings.timeout(), explainer);
      printResults(
          explainer
              .findTrace()
              .<Object>map(
                  trace -> new ExplainedDocument(document, Explainer.Document.fromTrace(trace)))
              .orElse(document),
          "version " + document.version(),
          document.results());
    } catch (FlipstoreException e) {
      explainer.findTrace().map(GetCommand::formatTrace).ifPresent(outputOptions::printProgress);
      throw e;
    }
    if (!outputOptions.isJson()) {
      explainer
          .findTrace()
          .map(GetCommand::formatTrace)
          .ifPresent(text -> outputOptions.printResult(text, () -> text));
    }
    return 0;
  }

  private void printResults(Object document, String source, List<KeyResult> results) {
    if (!outputOptions.isJson()) {
      outputOptions.printProgress("Table " + table.getName() + ", " + source);
    }
    outputOptions.printResult(
        document,
        () -> results.stream().map(GetCommand::formatResult).collect(Collectors.joining("\n")));
  }

  private List<KeyResult> readBuild(BuildId build) throws IOException {
    if (zone != null || minVersion != 0 || isExplained) {
      throw new UsageException(
          "--build cannot be combined with --zone, --min-version or --explain");
    }
    List<byte[]> keyBytes = decodeKeys();
    try (BlobStore store = BlobStore.open(configOptions.loadStoreSettings())) {
      Manifest manifest =
          new BuildRepository(store)
              .readManifest(table.getName(), build)
              .orElseThrow(() ->
                  new IOException("Table " + table.getName() + " has no finished build " + build));
      List<Optional<byte[]>> values = new BuildInspector(store, manifest).readValues(keyBytes);
      return IntStream.range(0, keys.size())
          .mapToObj(index ->
              ResultDocument.encodeResult(
                  keys.get(index), values.get(index).orElse(null), getEncoding()))
          .toList();
    }
  }

  private Encoding getEncoding() {
    return isBase64 ? Encoding.BASE64 : Encoding.UTF8;
  }

  private List<byte[]> decodeKeys() {
    try {
      return keys.stream().map(getEncoding()::decodeKey).toList();
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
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
    // Without a warm-up, an explanation would mostly show the loading of classes.
    return ClientConfigurations.createSettings(
        configuration.withOverrides(
            List.of(
                "client.warm_up=" + isExplained,
                "client.timeout=" + timeout,
                "client.slow_log_threshold=0s")),
        zone);
  }

  private VersionDocument lookUpKeys(EmbeddedClient client, Duration timeout, Explainer explainer) {
    try {
      List<LookupResult> results =
          isExplained
              ? client
                  .getAllAsync(
                      table.getName(),
                      decodeKeys(),
                      minVersion,
                      timeout,
                      explainer.createObserver())
                  .join()
              : client.getAll(table.getName(), decodeKeys(), minVersion);
      ResultDocument document =
          ResultDocument.create(table.getName(), keys, results, getEncoding());
      return new VersionDocument(
          document.table(), document.version(), results.getFirst().buildId(), document.results());
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    } catch (CompletionException e) {
      throw e.getCause() instanceof FlipstoreException failure ? failure : e;
    }
  }

  private static String formatTrace(CallTrace trace) {
    return "Time: " + trace.describeTimes() + "\nServers: " + trace.describeAttempts();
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

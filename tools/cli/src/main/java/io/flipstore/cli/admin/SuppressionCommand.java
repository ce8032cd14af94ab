package io.flipstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.cli.UsageException;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionEditor;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes a table's suppression list. */
abstract class SuppressionCommand extends TableCommand {
  private static final int MAX_UPLOAD_ATTEMPT_COUNT = 20;

  /** Leaves room for Base64 and JSON. */
  private static final int MAX_REQUEST_KEY_BYTES = SuppressionRequest.MAX_BODY_BYTES * 2 / 3;

  /** {@code isConfirmed} is whether no lookup can get an answer from before the change. */
  private record Report(
      String table, int requestedKeyCount, int suppressedKeyCount, boolean isConfirmed) {}

  @Parameters(
      index = "1..*",
      paramLabel = "KEY",
      description = "Keys. Put -- before them if one starts with a hyphen.")
  private List<String> arguments = new ArrayList<>();

  @Option(
      names = "--keys-file",
      paramLabel = "FILE",
      description = "A UTF-8 file with one key on each line; - is standard input.")
  private @Nullable Path keysFile;

  @Option(names = "--header", description = "Skip the first line of --keys-file.")
  private boolean hasHeader;

  @Option(names = "--base64", description = "Take keys in Base64.")
  private boolean isBase64;

  @Option(
      names = "--verbatim",
      description = "Accept lines with quotes, delimiters or outer spaces as part of the key.")
  private boolean isVerbatim;

  @Option(names = "--wait", description = "Wait until no server can answer without the change.")
  private boolean waits;

  @Mixin private TimeoutOption timeout;

  /** Returns whether the command removes its keys from the list. */
  abstract boolean isRemoval();

  /** May print warnings before the list changes. */
  void checkKeys(List<byte[]> keys) {}

  @Override
  final void runCommand(CoordinatorClient client) throws IOException {
    List<byte[]> keys = decodeArguments();
    // Refuses an unknown table or a missing right before any key is sent.
    SuppressionStatus base = client.getSuppressionStatus(table.getName(), 0);
    if (keysFile != null) {
      keys.addAll(readKeysFile(keysFile, new KeysFile.Header(hasHeader, base.keyColumn())));
    }
    checkKeys(keys);
    boolean fitsRequest =
        keys.size() <= SuppressionRequest.MAX_KEY_COUNT
            && keys.stream().mapToInt(key -> key.length + 4).sum() <= MAX_REQUEST_KEY_BYTES;
    SuppressionStatus status =
        fitsRequest
            ? client.changeSuppressionList(
                table.getName(), SuppressionRequest.fromKeys(keys), isRemoval())
            : uploadList(client, base.list(), keys);
    String waitReason = waits ? waitForServers(client, status.list().sequence()) : null;
    if (waits && waitReason == null) {
      SwapWaiter.waitForClientCaches();
    }
    Report report =
        new Report(
            table.getName(), keys.size(), status.list().keyCount(), waits && waitReason == null);
    if (waitReason == null || output.isJson()) {
      output.printResult(report, () -> formatReport(report));
    }
    if (waitReason != null) {
      throw createFailure(
          "The list of table %s is saved, but was not in effect everywhere at the timeout: %s"
              .formatted(table.getName(), waitReason));
    }
  }

  private String formatReport(Report report) {
    String state = isRemoval() ? "unsuppressed" : "suppressed";
    return "%s %s %s in table %s, whose list has %s"
        .formatted(
            Formats.formatCount(report.requestedKeyCount()),
            report.requestedKeyCount() == 1 ? "key is" : "keys are",
            report.isConfirmed() ? state : "being " + state,
            report.table(),
            Formats.formatCount(report.suppressedKeyCount()));
  }

  /** Returns what the change still waits for at the timeout, or null. */
  private @Nullable String waitForServers(CoordinatorClient client, long sequence) {
    return timeout
        .createWaiter(client)
        .pollUntil(
            () -> client.getSuppressionStatus(table.getName(), sequence),
            status -> {
              if (status.waitReason() != null) {
                timeout.printProgress("Table " + table.getName() + ": " + status.waitReason());
              }
              return status.waitReason() == null;
            })
        .waitReason();
  }

  /** Too many keys for a request go through the bucket, and again if another change came first. */
  private SuppressionStatus uploadList(
      CoordinatorClient client, SuppressionListId firstBase, List<byte[]> keys) throws IOException {
    try (BlobStore bucket = BlobStore.open(config.loadStoreSettings())) {
      SuppressionEditor editor =
          new SuppressionEditor(new SuppressionStore(bucket, table.getName()));
      SuppressionListId base = firstBase;
      for (int attempt = 1; ; attempt++) {
        try {
          String digest = editor.uploadChange(base, keys::forEach, isRemoval()).digest();
          return client.changeSuppressionList(
              table.getName(),
              new SuppressionRequest(
                  List.of(), List.of(), new SuppressionRequest.Upload(base.digest(), digest)),
              isRemoval());
        } catch (AdminException | BlobNotFoundException e) {
          SuppressionListId newest = client.getSuppressionStatus(table.getName(), 0).list();
          if (newest.equals(base) || attempt == MAX_UPLOAD_ATTEMPT_COUNT) {
            throw e;
          }
          base = newest;
        }
      }
    }
  }

  private List<byte[]> decodeArguments() {
    if (arguments.isEmpty() && keysFile == null) {
      throw new UsageException("Pass keys or --keys-file");
    }
    if (hasHeader && keysFile == null) {
      throw new UsageException("--header needs --keys-file");
    }
    return new ArrayList<>(arguments.stream().map(this::decodeArgument).toList());
  }

  private List<byte[]> readKeysFile(Path file, KeysFile.Header header) throws IOException {
    KeysFile.Syntax syntax =
        isBase64
            ? KeysFile.Syntax.BASE64
            : isVerbatim ? KeysFile.Syntax.VERBATIM : KeysFile.Syntax.TEXT;
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      return KeysFile.readKeys(input, file.toString(), syntax, header);
    }
  }

  private byte[] decodeArgument(String argument) {
    // The JVM replaces bytes that the locale cannot decode, and "$(cat FILE)" keeps line breaks.
    if (argument
        .chars()
        .anyMatch(character ->
            character == 0xFFFD || character == 0xFEFF || character == '\r' || character == '\n')) {
      throw new UsageException(
          "A key has a line break or a byte-order mark, or is not valid text in this locale. Use --keys-file, a UTF-8 locale or --base64");
    }
    try {
      return SuppressionRequest.checkKey(
          isBase64 ? SuppressionRequest.decodeBase64(argument) : argument.getBytes(UTF_8));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

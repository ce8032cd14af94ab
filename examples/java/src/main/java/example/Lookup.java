package example;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import java.nio.file.Path;
import java.util.List;

/** Looks up keys with the blocking, asynchronous and batch calls of the client. */
public final class Lookup {
  private Lookup() {}

  public static void main(String[] arguments) {
    if (arguments.length < 4) {
      System.err.println("Usage: Lookup CONFIG_FILE ZONE TABLE KEY...");
      System.exit(2);
    }
    String table = arguments[2];
    List<String> keys = List.of(arguments).subList(3, arguments.length);
    String firstKey = keys.get(0);
    // The JVM replaces bytes that the locale cannot decode, which would make it a different key.
    if (keys.stream().anyMatch(key -> key.contains("\uFFFD"))) {
      System.err.println("A KEY is not valid text in this locale; use a UTF-8 locale");
      System.exit(2);
    }

    // A service builds one client at start and shares it among all its threads.
    try (FlipstoreClient client =
        FlipstoreClient.builder().configFile(Path.of(arguments[0])).zone(arguments[1]).build()) {
      printResult(firstKey, client.get(table, firstKey));

      client.getAsync(table, firstKey).thenAccept(result -> printResult(firstKey, result)).join();

      List<LookupResult> results = client.getAll(table, keys);
      for (int index = 0; index < keys.size(); index++) {
        printResult(keys.get(index), results.get(index));
      }
    } catch (FlipstoreException e) {
      System.err.println("Lookup failed: " + e.getMessage());
      System.exit(1);
    }
  }

  private static void printResult(String key, LookupResult result) {
    String value = result.isPresent() ? result.valueAsString() : "(absent)";
    System.out.println("version " + result.version() + ": " + key + " = " + value);
  }
}

package example;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.client.Snapshot;
import java.nio.file.Path;

/** Looks up a cookie's person id, and then that person's segments, in one version. */
public final class IdentityChain {
  private IdentityChain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("Usage: IdentityChain CONFIG_FILE ZONE COOKIE");
      System.exit(2);
    }
    String cookie = arguments[2];
    // The JVM replaces bytes that the locale cannot decode, which would make it a different key.
    if (cookie.contains("\uFFFD")) {
      System.err.println("COOKIE is not valid text in this locale; use a UTF-8 locale");
      System.exit(2);
    }
    try (FlipstoreClient client =
        FlipstoreClient.builder().configFile(Path.of(arguments[0])).zone(arguments[1]).build()) {
      LookupResult result =
          client.readSnapshot("identity", snapshot -> findSegments(snapshot, cookie));
      String segments = result.isPresent() ? result.valueAsString() : "(absent)";
      System.out.println("version " + result.version() + ": " + cookie + " = " + segments);
    }
  }

  /** Runs again if the dataset flips between its two lookups, so it has no side effects. */
  private static LookupResult findSegments(Snapshot snapshot, String cookie) {
    LookupResult person = snapshot.get("cookies", cookie);
    return person.isPresent() ? snapshot.get("segments", person.value()) : person;
  }
}

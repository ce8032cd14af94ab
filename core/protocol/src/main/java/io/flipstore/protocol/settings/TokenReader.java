package io.flipstore.protocol.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the file that the setting {@code token_file} names. */
public final class TokenReader {
  private TokenReader() {}

  public static String readToken(Path tokenFile) throws IOException {
    String token = Files.readString(tokenFile).strip();
    if (token.isEmpty() || !token.chars().allMatch(c -> c > ' ' && c <= '~')) {
      throw new IOException(tokenFile + " must contain one token of printable ASCII characters");
    }
    return token;
  }
}

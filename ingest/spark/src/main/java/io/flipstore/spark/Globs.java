package io.flipstore.spark;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Hadoop's globs, with checks where Hadoop would omit an input or read another without an error.
 */
final class Globs {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[{}\\[\\]*?\\\\]");

  /** An escape, a character class, a pair of innermost braces, any other brace, or a separator. */
  private static final Pattern TOKEN =
      Pattern.compile("\\\\.|\\[[^]/]*]|\\{(?:\\\\.|[^{}\\\\])*}|[{/]");

  private Globs() {}

  static boolean isGlob(String text) {
    return GLOB_CHARACTER.matcher(text).find();
  }

  static String escapePath(Path path) {
    return escapeText(path.toString());
  }

  static FileStatus[] findMatches(FileSystem fileSystem, String glob) throws IOException {
    return Objects.requireNonNullElse(fileSystem.globStatus(new Path(glob)), new FileStatus[0]);
  }

  /** Escapes the name of an existing file, directory or parent of a glob, and checks the rest. */
  static String resolveGlob(String input, Configuration configuration) throws IOException {
    if (!isGlob(input)) {
      return input;
    }
    Path path = new Path(input);
    FileSystem fileSystem = path.getFileSystem(configuration);
    String glob = input;
    for (Path prefix = path; prefix != null; prefix = prefix.getParent()) {
      if (isGlob(prefix.toString()) && fileSystem.exists(prefix)) {
        glob = escapePath(prefix) + path.toString().substring(prefix.toString().length());
        break;
      }
    }
    checkAlternatives(fileSystem, new Path(glob).toUri().getPath());
    return glob;
  }

  /** Checks each character class and pair of braces, with the path up to the end of its name. */
  private static void checkAlternatives(FileSystem fileSystem, String glob) throws IOException {
    List<MatchResult> tokens = TOKEN.matcher(glob).results().toList();
    if (tokens.stream().anyMatch(token -> token.group().equals("{"))) {
      throw new InputException(
          glob
              + ": the alternatives of nested or unclosed braces cannot be checked. Pass each alternative as its own input");
    }
    for (MatchResult token : tokens) {
      String text = token.group();
      if (text.equals("/") || text.startsWith("\\")) {
        continue;
      }
      int nameEnd =
          tokens.stream()
              .filter(other -> other.start() > token.start() && other.group().equals("/"))
              .mapToInt(MatchResult::start)
              .findFirst()
              .orElse(glob.length());
      String prefix = glob.substring(0, token.start());
      String suffix = glob.substring(token.end(), nameEnd);
      FileStatus[] literalMatches = findMatches(fileSystem, prefix + escapeText(text) + suffix);
      if (literalMatches.length > 0) {
        throw new InputException(
            "%s: as a pattern, %s does not match %s. Write %s to read that name, or pass the other names as inputs"
                .formatted(glob, text, literalMatches[0].getPath(), escapeText(text)));
      }
      if (text.startsWith("{")) {
        for (String alternative : text.substring(1, text.length() - 1).split("(?<!\\\\),", -1)) {
          String expansion = prefix + alternative + suffix;
          if (findMatches(fileSystem, expansion).length == 0) {
            throw new InputException(
                "%s: no file or directory has this name, which %s lists"
                    .formatted(expansion, text));
          }
        }
      }
    }
  }

  private static String escapeText(String text) {
    return GLOB_CHARACTER.matcher(text).replaceAll("\\\\$0");
  }
}

package io.flipstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Checks that the commands and options in the documentation exist. */
class DocumentationTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("flipstore.project.directory")).normalize();
  private static final CommandLine ROOT_COMMAND = Main.createCommandLine();

  static List<Path> listDocuments() throws IOException {
    List<Path> documents = new ArrayList<>();
    for (String directory : List.of("", "docs", "examples")) {
      int maxDepth = directory.equals("docs") ? Integer.MAX_VALUE : 1;
      try (Stream<Path> files = Files.walk(PROJECT_DIRECTORY.resolve(directory), maxDepth)) {
        files.filter(file -> file.toString().endsWith(".md")).forEach(documents::add);
      }
    }
    return documents;
  }

  @ParameterizedTest
  @MethodSource("listDocuments")
  void commandsAndOptionsExist(Path document) throws IOException {
    String text = Files.readString(document).replace("\\\n", " ");
    for (String invocation : findGroups("(?m)(?:^ *|`|bin/)flipstore ([a-z][^`\n|;&#)]*)", text)) {
      // The blob service parses its options on a class path of its own.
      if (!invocation.startsWith("blob-service")) {
        assertInvocationExists(invocation, document);
      }
    }
  }

  private static void assertInvocationExists(String invocation, Path document) {
    CommandLine command = ROOT_COMMAND;
    for (String word : invocation.split(" +", -1)) {
      if (command.getSubcommands().isEmpty() || !word.matches("[a-z][a-z-]*")) {
        break;
      }
      assertThat(command.getSubcommands().keySet())
          .as("'%s' in %s", invocation, document)
          .contains(word);
      command = command.getSubcommands().get(word);
    }
    assertThat(command.getCommandSpec().optionsMap().keySet())
        .as("'%s' in %s", invocation, document)
        .containsAll(findGroups("[ \\[](--[a-z-]+)", invocation));
  }

  private static List<String> findGroups(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}

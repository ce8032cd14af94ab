package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.Commands;
import io.flipstore.integration.support.TestPaths;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Checks relative Markdown links, and the paths of manual pages that any other file names. */
class DocumentationLinksTest {
  private static final Pattern MARKDOWN_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern PAGE_PATH = Pattern.compile("(docs/[\\w/-]+\\.md(?:#[\\w-]+)?)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Set<String> GENERATED_DIRECTORIES = Set.of("lib", "node_modules", "target");

  @TempDir Path directory;

  @Test
  void repositoryHasNoBrokenLinks() throws IOException {
    assertThat(findBrokenLinks(TestPaths.PROJECT_DIRECTORY)).isEmpty();
  }

  @Test
  @DisabledIfSystemProperty(named = "skipTarball", matches = "true")
  void tarballHasNoBrokenLinks() throws Exception {
    Commands.unpackTarball(directory);

    assertThat(findBrokenLinks(directory)).isEmpty();
  }

  @Test
  void reportsMissingFilesAndHeadings() throws IOException {
    String missingPage = Path.of("docs", "missing.md").toString();
    Files.writeString(
        directory.resolve("README.md"), "# A title\n[a](#a-title) [b](#other) [c](other.md)");
    Files.writeString(directory.resolve("alerts.yaml"), "runbook: " + missingPage);

    assertThat(findBrokenLinks(directory))
        .containsExactlyInAnyOrder(
            "README.md: #other", "README.md: other.md", "alerts.yaml: " + missingPage);
  }

  private static List<String> findBrokenLinks(Path root) throws IOException {
    List<Path> files = listSourceFiles(root);
    assertThat(files).contains(root.resolve("README.md"));
    List<String> brokenLinks = new ArrayList<>();
    for (Path file : files) {
      boolean isMarkdown = file.toString().endsWith(".md");
      for (String link : findGroups(isMarkdown ? MARKDOWN_LINK : PAGE_PATH, file)) {
        String[] parts = link.split("#", 2);
        Path baseDirectory = isMarkdown ? file.resolveSibling(".") : root;
        Path target = parts[0].isEmpty() ? file : baseDirectory.resolve(parts[0]);
        if (!Files.exists(target)
            || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
          brokenLinks.add(root.relativize(file) + ": " + link);
        }
      }
    }
    return brokenLinks;
  }

  private static List<Path> listSourceFiles(Path parent) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> children = Files.list(parent)) {
      for (Path child : children.toList()) {
        String name = parent.relativize(child).toString();
        if (Files.isRegularFile(child)) {
          files.add(child);
        } else if (!name.startsWith(".") && !GENERATED_DIRECTORIES.contains(name)) {
          files.addAll(listSourceFiles(child));
        }
      }
    }
    return files;
  }

  private static List<String> listAnchors(Path document) throws IOException {
    return findGroups(HEADING, document).stream()
        .map(heading ->
            heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> findGroups(Pattern pattern, Path file) throws IOException {
    // ISO 8859-1 also decodes binary files, and all links are ASCII.
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}

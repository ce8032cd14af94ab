package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.TestPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Document;

/** Checks the dependencies that the poms declare. The compiler holds the code to them. */
class ModuleDependencyTest {
  @Test
  void modulesDependOnlyOnEarlierModules() throws Exception {
    List<String> modules = queryPom(".", "/project/modules/module");
    assertThat(modules).contains("core/protocol", "tools/cli");
    for (int index = 0; index < modules.size(); index++) {
      assertThat(getDependencies(modules.get(index)))
          .as(modules.get(index))
          .isSubsetOf(modules.subList(0, index));
    }
  }

  @Test
  void clientDependsOnProtocolAlone() throws Exception {
    assertThat(getDependencies("client")).containsExactly("core/protocol");
  }

  @ParameterizedTest
  @ValueSource(strings = {"services/server", "services/coordinator", "services/gateway"})
  void servicesAreIndependent(String module) throws Exception {
    assertThat(getDependencies(module))
        .contains("core/runtime")
        .doesNotContain("services/server", "services/coordinator", "services/gateway");
  }

  @Test
  void noModuleUsesClientInternals() throws Exception {
    List<String> modules = queryPom(".", "/project/modules/module");
    assertThat(modules.remove("client")).isTrue();
    for (String module : modules) {
      try (Stream<Path> files = Files.walk(TestPaths.PROJECT_DIRECTORY.resolve(module, "src"))) {
        for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
          assertThat(Files.readString(file))
              .as(file.toString())
              .doesNotContainPattern("client[.]internal");
        }
      }
    }
  }

  /** The one exception is the public builder, which has to construct the implementation. */
  @Test
  void clientPackagesImportOnlyEarlierOnes() throws Exception {
    List<String> suffixes =
        List.of(
            ".internal.support",
            "",
            ".embedding",
            ".internal.datagram",
            ".internal.transport",
            ".internal.routing",
            ".internal.balancing",
            ".internal.cache",
            ".internal.retry",
            ".internal",
            ".factory");
    Pattern classReference = Pattern.compile("io[.]flipstore[.]client([.a-z]*)[.][A-Z]\\w*");
    Path root = TestPaths.PROJECT_DIRECTORY.resolve("client/src/main/java/io/flipstore/client");
    List<String> upwardReferences = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".java")).toList()) {
        String suffix =
            file.getParent().toString().substring(root.toString().length()).replace('/', '.');
        assertThat(suffix).isIn(suffixes);
        classReference
            .matcher(Files.readString(file))
            .results()
            .filter(match -> suffixes.indexOf(match.group(1)) > suffixes.indexOf(suffix))
            .forEach(match -> upwardReferences.add(file.getFileName() + " -> " + match.group()));
      }
    }
    assertThat(upwardReferences)
        .containsExactly(
            "FlipstoreClientBuilder.java -> io.flipstore.client.factory.ClientFactory");
  }

  @Test
  void reconcilerCannotReachBlobStore() throws Exception {
    assertThat(getDependencies("services/reconciler"))
        .isNotEmpty()
        .doesNotContain("core/object-store");
  }

  @ParameterizedTest
  @ValueSource(strings = {"client", "ingest/spark"})
  void librariesRunOnJava17(String library) throws Exception {
    Set<String> modules = getDependencies(library);
    modules.add(library);
    for (String module : modules) {
      assertThat(queryPom(module, "/project/properties/maven.compiler.release"))
          .as(module)
          .containsExactly("17");
    }
  }

  /** Returns the modules that the main sources of {@code module} need, directly or not. */
  private static Set<String> getDependencies(String module) throws Exception {
    Set<String> dependencies = new TreeSet<>();
    for (String artifact :
        queryPom(
            module,
            "/project/dependencies/dependency[groupId='io.flipstore' and not(scope='test')]/artifactId")) {
      String dependency = findModule(artifact);
      if (dependencies.add(dependency)) {
        dependencies.addAll(getDependencies(dependency));
      }
    }
    return dependencies;
  }

  private static String findModule(String artifactId) throws Exception {
    for (String module : queryPom(".", "/project/modules/module")) {
      if (queryPom(module, "/project/artifactId").contains(artifactId)) {
        return module;
      }
    }
    throw new AssertionError("No module has the artifact id " + artifactId);
  }

  private static List<String> queryPom(String module, String expression) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(TestPaths.PROJECT_DIRECTORY.resolve(module, "pom.xml").toFile());
    List<String> values = new ArrayList<>();
    XPathFactory.newInstance()
        .newXPath()
        .evaluateExpression(expression, pom, XPathNodes.class)
        .forEach(node -> values.add(node.getTextContent()));
    return values;
  }
}

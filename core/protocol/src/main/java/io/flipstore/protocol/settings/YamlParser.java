package io.flipstore.protocol.settings;

import java.util.Optional;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.DuplicateKeyException;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Parses the configuration files of clients and services. Scalars other than null stay text, so a
 * zone named {@code no} or {@code 01} is read as it was written.
 */
public final class YamlParser {
  private static final Pattern NULL = Pattern.compile("~|null|Null|NULL|");

  private YamlParser() {}

  /**
   * Returns nested maps, lists and strings, or empty for an empty document.
   *
   * @throws IllegalArgumentException with a message that starts with "invalid YAML" and does not
   *     quote {@code text}, which may hold secrets
   */
  public static Optional<Object> parseDocument(String text) {
    LoaderOptions options = new LoaderOptions();
    options.setAllowDuplicateKeys(false);
    Resolver resolver =
        new Resolver() {
          @Override
          protected void addImplicitResolvers() {
            addImplicitResolver(Tag.NULL, YamlParser.NULL, null);
            addImplicitResolver(Tag.MERGE, MERGE, "<");
          }
        };
    DumperOptions unused = new DumperOptions();
    Yaml yaml =
        new Yaml(new SafeConstructor(options), new Representer(unused), unused, options, resolver);
    try {
      return Optional.ofNullable(yaml.load(text));
    } catch (MarkedYAMLException e) {
      throw new IllegalArgumentException(
          "invalid YAML at line "
              + (e.getProblemMark().getLine() + 1)
              + ", column "
              + (e.getProblemMark().getColumn() + 1)
              + (e instanceof DuplicateKeyException ? ": Duplicate setting" : ""));
    } catch (YAMLException e) {
      throw new IllegalArgumentException("invalid YAML: " + e.getMessage());
    }
  }
}

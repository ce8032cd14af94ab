package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.localcluster.Installation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "classpath",
    description = "Print the class path of the Java client and its dependencies.")
final class ClasspathCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<String> jars =
        Installation.getCurrent().listJars("client").stream().map(Path::toString).toList();
    output.printResult(Map.of("jars", jars), () -> String.join(File.pathSeparator, jars));
    return 0;
  }
}

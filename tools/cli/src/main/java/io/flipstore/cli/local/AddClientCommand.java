package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.runtime.auth.TokenLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-client",
    description = "Write the files of a sidecar, application or batch job, limited to its tables.")
final class AddClientCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "Name of its new token.")
  private String name;

  @Mixin private InitDirectoryOption directory;

  @Option(
      names = "--tables",
      required = true,
      split = ",",
      paramLabel = "TABLE",
      description = "The tables that it may use, or '*' for all.")
  private List<String> tables;

  @Option(names = "--publisher", description = "It may also build, publish and roll back.")
  private boolean isPublisher;

  @Mixin private TokenLimitOptions limits;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    ClusterFiles files = directory.getClusterFiles();
    Path bundle;
    try {
      bundle = files.writeScopedBundle(name, tables, isPublisher, limits.applyTo(TokenLimits.NONE));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    TokenCommand.printTokensUpdate(files, output);
    output.printResult(Map.of("bundle", bundle), () -> "Wrote " + bundle);
    return 0;
  }
}

package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.localcluster.init.ConfigProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-host",
    description = "Write the files of another host, or renew a host's certificate.")
final class AddHostCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "HOST",
      description =
          "DNS name or IP address that others connect to. *.NAME covers every host of a service.")
  private List<String> hosts;

  @Mixin private InitDirectoryOption directory;

  @Option(
      names = "--gateway",
      description = "The host runs a shared gateway, and gets only the read right.")
  private boolean isGateway;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try {
      hosts.forEach(ClusterFiles::checkHost);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    ConfigProfile profile = isGateway ? ConfigProfile.GATEWAY : ConfigProfile.NODE;
    List<Path> bundles = new ArrayList<>();
    for (String host : hosts) {
      bundles.add(directory.getClusterFiles().writeHostBundle(profile, host));
    }
    output.printResult(
        Map.of("bundles", bundles),
        () -> bundles.stream().map(bundle -> "Wrote " + bundle).collect(Collectors.joining("\n")));
    return 0;
  }
}

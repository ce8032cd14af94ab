package io.flipstore.cli.server;

import io.flipstore.cli.OutputOptions;
import io.flipstore.server.storage.DiskRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "forget-disk",
    description = {
      "State that one disk of a server on this host is erased or destroyed.",
      "Then mount its replacement or remove it from server.disks, and restart the server. Until then, purges wait for it."
    })
final class ForgetDiskCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Parameters(paramLabel = "PATH", description = "The disk's directory, as in server.disks.")
  private Path diskPath;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Data directory of the server.")
  private Path dataDirectory;

  @Override
  public Integer call() throws IOException {
    DiskRegistry.forgetDisk(dataDirectory, diskPath);
    output.printResult(
        Map.of("path", diskPath.toString(), "is_erased", true),
        () ->
            "Recorded disk %s as erased. Mount its replacement or remove it from server.disks, and restart the server"
                .formatted(diskPath));
    return 0;
  }
}

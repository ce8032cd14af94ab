package io.flipstore.cli.local;

import io.flipstore.cli.NodeOptions;
import io.flipstore.local.BlobServiceNode;
import io.flipstore.protocol.net.Addresses;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

@Command(
    name = "blob-service",
    description = "Run an S3 server for the configured bucket, if you have no object storage.",
    defaultValueProvider = BlobServiceCommand.DefaultId.class)
final class BlobServiceCommand implements Callable<Integer> {
  /** Makes {@code --id} optional, because no other node refers to the blob service by id. */
  static final class DefaultId implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals("--id") ? "blob-service" : null;
    }
  }

  @Mixin private NodeOptions nodeOptions;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "S3 on PORT, metrics and health on PORT+1. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Override
  public Integer call() throws Exception {
    nodeOptions.runService(context -> BlobServiceNode.start(context, Addresses.resolveAddress(listenAddress)));
    return 0;
  }
}

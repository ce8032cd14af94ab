package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.SettingsValidator;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.init.ClusterFiles;
import io.flipstore.localcluster.init.ConfigProfile;
import io.flipstore.localcluster.init.Deployment;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    sortOptions = false,
    description = "Write the configuration, certificates and tokens of a new cluster.")
final class InitCommand implements Callable<Integer> {
  record Result(String clusterId, Path adminConfigFile, List<Path> bundles) {}

  @Mixin private InitDirectoryOption directoryOption;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "Three coordinators, or one for a test. Default port: "
              + Deployment.COORDINATOR_PORT
              + ".")
  private List<String> coordinators;

  @Option(
      names = "--servers",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description =
          "Servers of all zones; 'add-host' adds more. Default port: "
              + Deployment.SERVER_PORT
              + ".")
  private List<String> servers;

  @Option(names = "--bucket", paramLabel = "NAME", description = "An existing S3 bucket.")
  private Optional<String> bucket = Optional.empty();

  @Option(names = "--region", paramLabel = "REGION", description = "Region of the bucket.")
  private Optional<String> region = Optional.empty();

  @Option(
      names = "--blob-service",
      paramLabel = "HOST[:PORT]",
      description =
          "Where 'flipstore blob-service' will run, instead of --bucket. Default port: "
              + Deployment.BLOB_SERVICE_PORT
              + ".")
  private Optional<String> blobService = Optional.empty();

  @Option(
      names = "--groups-per-zone",
      paramLabel = "N",
      description = "Copies of each table in a zone. Default: ${DEFAULT-VALUE}.")
  private int groupsPerZone = ClusterFiles.DEFAULT_GROUPS_PER_ZONE;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Add a setting, such as blob_store.endpoints=URL. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  @Option(names = "--insecure", description = "Omit TLS. Every process then needs --insecure too.")
  private boolean isInsecure;

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Deployment deployment = parseDeployment();
    List<String> settings = new ArrayList<>();
    bucket.ifPresent(name -> settings.add("blob_store.bucket=" + name));
    region.ifPresent(name -> settings.add("blob_store.region=" + name));
    settings.addAll(overrides);
    Configuration configuration =
        deployment.createConfiguration(groupsPerZone).withOverrides(settings);
    SettingsValidator.validateSettings(configuration);

    ClusterFiles files = directoryOption.getClusterFiles();
    List<Path> bundles = deployment.writeFiles(files, configuration);
    Path adminConfigFile = files.getConfigFile(ConfigProfile.ADMIN);
    output.printResult(
        new Result(configuration.getClusterId(), adminConfigFile, bundles),
        () ->
            """
            Created cluster %s in %s. Keep this directory private.
              admin.yaml   the configuration for operators
              nodes/HOST/  copy to /etc/flipstore on each host
              client/      for Java applications that may read every table
            For each gateway sidecar or batch job, run 'flipstore add-client NAME --tables TABLE,...'.
            The coordinators' ids, in the order given: %s\
            """
                .formatted(
                    configuration.getClusterId(),
                    directoryOption.directory,
                    String.join(
                        ", ",
                        configuration.getCoordinators().stream()
                            .map(CoordinatorAddress::id)
                            .toList())));
    return 0;
  }

  private Deployment parseDeployment() {
    if (bucket.isPresent() == blobService.isPresent()) {
      throw new UsageException("Exactly one of --bucket and --blob-service is required");
    }
    try {
      return Deployment.parse(coordinators, servers, blobService, !isInsecure);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

package io.flipstore.cli.doctor;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.SettingsValidator;
import io.flipstore.runtime.Configuration;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Diagnoses a machine, a configuration and the cluster that it names. */
@Command(
    name = "doctor",
    description = {
      "Check this machine, the configuration, the bucket and the cluster.",
      "Exits with 1 if there is an error. Warnings cost speed or redundancy."
    })
public final class DoctorCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions;
  @Mixin private OutputOptions output;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory to test for direct I/O. Default: the working directory.")
  private Path dataDirectory = Path.of("");

  @Override
  public Integer call() {
    Findings findings = new Findings();
    findings.runCheck("io_uring", MachineChecks::checkIoUring);
    findings.runCheck(
        "direct_io", _ -> MachineChecks.checkDirectIo(dataDirectory.toAbsolutePath(), findings));
    findings.runCheck("open_files", MachineChecks::checkOpenFileLimit);
    findings.runCheck("udp_buffers", MachineChecks::checkSocketBufferLimits);
    findings.runCheck("configuration", this::checkConfiguredCluster);
    output.printResult(findings.toReport(), findings::formatReport);
    return findings.toReport().isHealthy() ? 0 : 1;
  }

  private void checkConfiguredCluster(Findings findings) {
    if (configOptions.findConfigFile().isEmpty()) {
      findings.addWarning("No cluster is configured. Pass --config FILE to check one");
      return;
    }
    Configuration configuration = configOptions.loadConfiguration();
    SettingsValidator.validateSettings(configuration);
    findings.addOk(configuration.getFile().toString());

    findings.runCheck("tokens", _ -> CredentialChecks.checkTokens(configuration, findings));
    configuration
        .findTls()
        .ifPresent(tls -> findings.runCheck("tls", _ -> CredentialChecks.checkTls(tls, findings)));
    List<String> names = configuration.getNames();
    if (names.contains("blob_store")) {
      findings.runCheck("bucket", _ -> ClusterChecks.checkBucket(configuration, findings));
    }
    if (names.contains("coordinators")) {
      findings.runCheck(
          "coordinators", _ -> ClusterChecks.checkCoordinators(configuration, findings));
    }
    findings.runCheck("bootstrap", _ -> ClusterChecks.checkBootstrap(configuration, findings));
    findings.runCheck("udp", _ -> ClusterChecks.checkDatagrams(configuration, findings));
    if (configuration.findTls().isPresent()) {
      findings.runCheck("lookups", _ -> ClusterChecks.checkLookupAccess(configuration, findings));
    }
  }
}

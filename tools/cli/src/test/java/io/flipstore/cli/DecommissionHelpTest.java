package io.flipstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class DecommissionHelpTest {
  @ParameterizedTest
  @ValueSource(strings = {"--disk-erased", "--previous-disks-erased"})
  void confirmationOfErasureNamesTheAdditionalDisks(String option) {
    CommandLine command = Main.createCommandLine().getSubcommands().get("decommission");

    assertThat(String.join(" ", command.getCommandSpec().findOption(option).description()))
        .contains("server.disks");
  }
}

package io.flipstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MainTest {
  private final StringWriter stdout = new StringWriter();
  private final StringWriter stderr = new StringWriter();

  @TempDir Path directory;

  static Stream<String> listCommands() {
    return listSubcommands(Main.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName().substring("flipstore ".length()));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void everyCommandHasHelp(String command) {
    assertThat(runCommand(command + " --help")).isZero();
    assertThat(stdout.toString()).contains("Usage: flipstore " + command);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "frobnicate",
        "local",
        "local start --dir DIR --zones 0",
        "local start --dir DIR --swap-deadline soon",
        "local start --dir DIR --groups-per-zone 3 --servers-per-zone 2",
        "local start --dir DIR --base-port 65530",
        "init --dir DIR --coordinators a,b --servers c --bucket d",
        "init --dir DIR --coordinators a --servers c",
        "add-host --dir DIR ../x"
      })
  void wrongUsageExitsWithTwo(String arguments) {
    assertThat(runCommand(arguments)).isEqualTo(2);
    assertThat(stdout.toString()).isEmpty();
    assertThat(stderr.toString()).startsWith("error: ");
  }

  @Test
  void initAndPlanDefaultToOneGroupPerZone() {
    assertThat(
            runCommand(
                "init --dir DIR --insecure --coordinators localhost --servers localhost --bucket data"))
        .isZero();
    assertThat(directory.resolve("node.yaml"))
        .content()
        .containsPattern("groups_per_zone: \"?1\\b");

    assertThat(runCommand("plan --keys 1B --rate 1k")).isZero();
    assertThat(stdout.toString()).containsPattern("Groups per zone +1 +2");
  }

  @Test
  void failureIsOneLineWithExitCodeOne() {
    assertThat(runCommand("local stop --dir DIR")).isEqualTo(1);
    assertThat(stderr.toString()).startsWith("error: No local cluster in").hasLineCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap.deadlin=1m", "sawp.deadline=1m"})
  void localStartRejectsUnknownSettingBeforeStoringIt(String override) {
    assertThat(runCommand("local start --dir DIR --set " + override)).isEqualTo(1);
    assertThat(stderr.toString()).contains("unknown name");
    assertThat(directory).isDirectoryNotContaining("glob:**.{json,yaml}");
  }

  @Test
  void resultThatCannotBeWrittenIsAFailureAndCreatesNoToken() {
    assertThat(
            runCommand(
                "init --dir DIR --insecure --coordinators localhost --servers localhost --bucket data"))
        .isZero();
    for (String line :
        List.of("plan --keys 1B --rate 1k", "token create job --rights read --dir " + directory)) {
      String[] arguments = line.split(" ", -1);
      PrintWriter closedOutput = new PrintWriter(new StringWriter());
      closedOutput.close();
      assertThat(
              Main.createCommandLine(arguments)
                  .setOut(closedOutput)
                  .setErr(new PrintWriter(stderr))
                  .execute(arguments))
          .isEqualTo(1);
    }
    assertThat(stderr.toString()).contains("error: Cannot write the result to standard output");
    assertThat(runCommand("token list --dir DIR")).isZero();
    assertThat(stdout.toString()).doesNotContainPattern("(?m)^job ");
  }

  private static Stream<CommandLine> listSubcommands(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(command -> Stream.concat(Stream.of(command), listSubcommands(command)));
  }

  private int runCommand(String line) {
    String[] arguments =
        Stream.of(line.split(" "))
            .filter(word -> !word.isEmpty())
            .map(word -> word.equals("DIR") ? directory.toString() : word)
            .toArray(String[]::new);
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(stdout))
        .setErr(new PrintWriter(stderr))
        .execute(arguments);
  }
}

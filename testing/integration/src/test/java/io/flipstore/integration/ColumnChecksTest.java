package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Pushes exports whose columns differ from the live version's. */
class ColumnChecksTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @TempDir Path directory;

  @Test
  void refusesConvertedKeysConvertedValuesAndLostValues() throws IOException {
    pushFile("people", "a.csv", "key,person\n1001,9007199254740993\n100000,7\n3,8\n")
        .assertSuccess();

    assertRefused(
        "people",
        "key,person\n1001.0,1\n100000.0,7\n3.0,8\n",
        "the key changed from (integer: 3) in version 1 to (integer_as_float: 3)");
    assertRefused("people", "key,person\n1001,1\n1e+05,7\n3,8\n", "the type of the key");
    assertRefused("people", "key,person\nu1001,1\nu100000,7\nu3,8\n", "the type of the key");
    assertRefused(
        "people", "key,person\n1001,9.0072E+15\n100000,7\n3,8\n", "the type of column 'person'");
    assertRefused(
        "people",
        "key,person\n1001,NaN\n100000,None\n3,8\n",
        "'person' rose from 0.0% of the rows in version 1 to 66.7%");
    assertThat(getValue("people", "1001")).contains("9007199254740993");

    // The same text under a declared type is no change.
    pushFile("people", "a.json", "{\"key\":1001,\"person\":424242}\n{\"key\":3,\"person\":8}\n")
        .assertSuccess();
    assertThat(getValue("people", "1001")).contains("424242");
  }

  @Test
  void refusesFirstBuildWithIntegerKeysInFloatingPointNotationUntilForced() throws IOException {
    assertRefused("first", "key\n1001.0\n1002.0\n", "2 of 2 keys are whole numbers");
    assertRefused("first", "key\n7\n8\n1.23457E+15\n", "1 of 3 keys are whole numbers");

    Path input = Files.writeString(directory.resolve("forced.csv"), "key\n1.0\n2.0\n");
    CLUSTER.runInProcess("push --wait --force first", input).assertSuccess();
    pushFile("first", "a.csv", "key\n1.0\n2.0\n3.0\n").assertSuccess();
  }

  @Test
  void acceptsFirstBuildWithDecimalOrTextKeys() throws IOException {
    pushFile("releases", "a.csv", "key\n1.0\n1.1\n2.0\n").assertSuccess();
    pushFile("queries", "a.csv", "key\nweb\n2.0\n1e+5\nnews\n12e4\n").assertSuccess();
  }

  @Test
  void refusesKeysThatLostLeadingZeros() throws IOException {
    pushFile("codes", "a.csv", "key\n02134\n00501\n10001\n").assertSuccess();

    assertRefused("codes", "key\n2134\n501\n10001\n", "zero_padded_integer: 2");
  }

  @Test
  void directoryColumnStaysString() throws IOException {
    pushFile("autumn", "month=09/a.csv", "key,v\na,x\n").assertSuccess();
    pushFile("autumn", "month=10/a.csv", "key,v\na,x\n").assertSuccess();

    assertThat(getValue("autumn", "a")).contains("\"month\":\"10\"}");
  }

  @Test
  void directoryColumnStaysInteger() throws IOException {
    pushFile("winter", "month=12/a.csv", "key,v\na,x\n").assertSuccess();
    pushFile("winter", "month=01/a.csv", "key,v\na,x\n").assertSuccess();

    assertThat(getValue("winter", "a")).contains("\"month\":1}");
  }

  private void assertRefused(String table, String csv, String expectedReason) throws IOException {
    assertThat(pushFile(table, "a.csv", csv).assertExitCode(1).stderr())
        .contains(expectedReason, "--force");
  }

  private CommandResult pushFile(String table, String relativePath, String text)
      throws IOException {
    Path export = Files.createTempDirectory(directory, table);
    Files.createDirectories(export.resolve(relativePath).getParent());
    Files.writeString(export.resolve(relativePath), text);
    return CLUSTER.runInProcess("push --wait", table, export);
  }

  private static String getValue(String table, String key) {
    return CLUSTER.runInProcess("get", table, key).assertSuccess().stdout();
  }
}

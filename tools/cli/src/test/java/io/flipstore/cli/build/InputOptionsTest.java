package io.flipstore.cli.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.cli.UsageException;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class InputOptionsTest {
  @Test
  void appliesEveryOption(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.json"), "Title\n\"é\" \1 k\1other\n", ISO_8859_1);
    InputOptions options =
        CommandLine.populateCommand(
            new InputOptions(),
            "--format=CSV",
            "--encoding=latin1",
            "--skip-lines=1",
            "--delimiter=\\x01",
            "--columns=a,b,c",
            "--no-quotes",
            "--trim",
            "--key=b",
            "--value=a");
    List<String> fields = new ArrayList<>();
    try (RecordSource source =
            options.openSource(
                List.of(file.toString()), BlobStoreSettings.DEFAULTS, LiveManifestLookup.NONE);
        SplitReader reader = source.openReader()) {
      reader.readNextSplit((key, keyOffset, keyLength, value, valueOffset, valueLength, _) -> {
        fields.add(new String(key, keyOffset, keyLength, UTF_8));
        fields.add(new String(value, valueOffset, valueLength, UTF_8));
      });
    }
    assertThat(fields).containsExactly("k", "\"é\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--delimiter=||",
        "--delimiter=é",
        "--delimiter=\\x0a",
        "--skip-lines=-1",
        "--key-separator=-"
      })
  void invalidValueIsUsageError(String argument) {
    InputOptions options = CommandLine.populateCommand(new InputOptions(), argument);
    assertThatThrownBy(() ->
            options.openSource(List.of(), BlobStoreSettings.DEFAULTS, LiveManifestLookup.NONE))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(argument.substring(0, argument.indexOf('=')));
  }
}

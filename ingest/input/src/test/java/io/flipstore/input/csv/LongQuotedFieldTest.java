package io.flipstore.input.csv;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputSettings;
import io.flipstore.input.file.FileContent;
import io.flipstore.input.file.LocalFile;
import io.flipstore.input.reader.Inputs;
import io.flipstore.input.text.BufferPool;
import io.flipstore.input.text.RecordScanner;
import io.flipstore.input.text.TextSplitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongQuotedFieldTest {
  @Test
  void scannedBytesAreProportionalToFieldWithLineBreaks(@TempDir Path directory) throws Exception {
    String field = "a\"\n".repeat(100_000);
    Path path =
        Files.writeString(
            directory.resolve("a.csv"),
            "key,value\n" + ("k,\"" + field.replace("\"", "\"\"") + "\"\nl,2\n").repeat(2));
    CsvSyntax syntax = new CsvSyntax(CsvSettings.DEFAULTS, ',');
    AtomicLong scannedBytes = new AtomicLong();
    RecordScanner scanner =
        (text, start, end) -> {
          scannedBytes.addAndGet(end - start);
          return syntax.findLastBoundary(text, start, end);
        };
    try (FileContent content =
        new FileContent(
            new LocalFile(path, Files.size(path), Files.getLastModifiedTime(path), null))) {
      TextSplitter splitter =
          new TextSplitter(
              content, InputSettings.DEFAULTS, scanner, new BufferPool(Inputs.SPLIT_BYTES));
      while (splitter.readSplit() != null) {}
    }

    assertThat(scannedBytes.get()).isLessThan(10 * Files.size(path));
    assertThat(Inputs.readPairs(path)).containsExactly("k=" + field, "l=2", "k=" + field, "l=2");
  }
}

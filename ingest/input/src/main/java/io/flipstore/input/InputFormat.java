package io.flipstore.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The supported file formats. */
public enum InputFormat {
  CSV("", "csv"),
  TSV("", "tsv|tab"),
  JSONL("{", "jsonl|ndjson|json"),
  PARQUET("PAR1", "parquet|parq|pq"),
  AVRO("Obj\1", "avro");

  /** Matches the extensions of the compression formats that the readers support. */
  public static final String COMPRESSION_EXTENSIONS = "\\.gz|\\.gzip|\\.zst|\\.zstd";

  private final String signature;
  private final Pattern fileNamePattern;

  InputFormat(String signature, String extensions) {
    this.signature = signature;
    fileNamePattern =
        Pattern.compile(
            "(?i)\\.(" + extensions + ")(" + InputFormat.COMPRESSION_EXTENSIONS + ")?$");
  }

  /** Returns whether {@code fileName} has an extension of this format. */
  public boolean matchesFileName(String fileName) {
    return fileNamePattern.matcher(fileName).find();
  }

  /** Selects the format by the file's extension, else by its first bytes, else CSV. */
  public static InputFormat selectFormat(String fileName, byte[] firstBytes) {
    String start = new String(firstBytes, ISO_8859_1);
    return Stream.concat(
            Stream.of(values()).filter(format -> format.matchesFileName(fileName)),
            Stream.of(values())
                .filter(
                    format -> !format.signature.isEmpty() && start.startsWith(format.signature)))
        .findFirst()
        .orElse(CSV);
  }
}

package io.flipstore.format;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** Patches a valid manifest and repairs its checksum, as {@link PartitionFuzzTarget} does. */
public final class ManifestFuzzTarget {
  static final Manifest INTACT =
      new Manifest(
          Manifest.FORMAT_VERSION,
          "cookies",
          new BuildId(-2),
          Long.MIN_VALUE + 1,
          Instant.parse("2027-01-08T01:02:03.456Z"),
          "cl\u00e9 \"id\"",
          List.of("segment", "score\n"),
          List.of(
              new PartitionInfo(
                  5L << 30, 3_000_000_000L, 4L << 30, -1, new Sha256(1, -2, 3, -4), -5L, 600),
              new PartitionInfo(8192, 0, 0, 10)),
          new InputStatistics(
              Map.of("text", 7L),
              List.of(
                  new ColumnStatistics(
                      "score", "int64", 3, 7, Map.of("integer", 4L, "missing", 3L)))),
          new BuildId(-9),
          new ContentSummary(0.25, new RowChanges(new BuildId(-9), 1, 2, 3, 1.0)));

  private ManifestFuzzTarget() {}

  /** The entry point for Jazzer. */
  public static void fuzzerTestOneInput(byte[] patches) throws IOException {
    tryReadPatchedFile(patches);
  }

  /** Returns false if the manifest is rejected. */
  static boolean tryReadPatchedFile(byte[] patches) throws IOException {
    byte[] bytes = PartitionFuzzTarget.applyPatches(ManifestCodec.encode(INTACT), patches);
    ManifestCodec.writeHeader(bytes);
    try {
      ManifestCodec.decode(bytes, "manifest.json");
      return true;
    } catch (CorruptFileException | UnsupportedFormatException e) {
      return false;
    }
  }
}

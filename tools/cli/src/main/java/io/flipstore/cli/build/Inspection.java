package io.flipstore.cli.build;

import io.flipstore.builder.BuildInspector.PartitionStatistics;
import io.flipstore.format.InputSnapshot;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.PrintableText;
import io.flipstore.runtime.ByteSize;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The result of {@code inspect}. Both ratios are 0 for an empty table. */
record Inspection(
    String table,
    BuildId buildId,
    int formatVersion,
    Instant createdAt,
    String hashSeed,
    String keyColumn,
    List<String> valueColumns,
    @Nullable InputSnapshot inputSnapshot,
    long recordCount,
    @Nullable String contentDigest,
    long rawBytes,
    long sizeBytes,
    double sizeRatio,
    long indexMemoryBytes,
    double indexBitsPerKey,
    int partitionCount,
    @Nullable BuildId baseBuildId,
    long savedBytes,
    List<PartitionStatistics> partitions) {

  static Inspection of(Manifest manifest, List<PartitionStatistics> partitions) {
    long indexBytes = partitions.stream().mapToLong(PartitionStatistics::indexMemoryBytes).sum();
    return new Inspection(
        manifest.table(),
        manifest.buildId(),
        manifest.formatVersion(),
        manifest.createdAt(),
        Long.toString(manifest.hashSeed()), // Text, because many JSON parsers round 64-bit numbers.
        manifest.keyColumn(),
        manifest.valueColumns(),
        manifest.statistics().snapshot(),
        manifest.getRecordCount(),
        manifest.getContentDigest().stream()
            .mapToObj(HexFormat.of()::toHexDigits)
            .findFirst()
            .orElse(null),
        manifest.getRawBytes(),
        manifest.getSizeBytes(),
        computeRatio(manifest.getSizeBytes(), manifest.getRawBytes()),
        indexBytes,
        computeRatio(indexBytes * Byte.SIZE, manifest.getRecordCount()),
        partitions.size(),
        manifest.baseBuildId(),
        manifest.getSavedBytes(),
        partitions);
  }

  String formatText() {
    return String.format(
        Locale.ROOT,
        """
        Build         %s of %s, format %d
        Created       %s%s
        Hash seed     %s
        Key column    %s
        Value columns %s
        Records       %,d%s
        Raw size      %s
        File size     %s (%.3fx raw), of which %s in out-of-line records
        Index memory  %s (%.3f bits per key)
        Partitions    %d (packed keys: %d, %s)
        Patches       %s\
        """,
        buildId,
        table,
        formatVersion,
        createdAt,
        inputSnapshot == null
            ? ""
            : ", from " + PrintableText.escapeControls(inputSnapshot.formatText()),
        hashSeed,
        PrintableText.escapeControls(keyColumn),
        PrintableText.escapeControls(String.join(", ", valueColumns)),
        recordCount,
        contentDigest == null ? "" : ", with content digest " + contentDigest,
        ByteSize.format(rawBytes),
        ByteSize.format(sizeBytes),
        sizeRatio,
        ByteSize.format(partitions.stream().mapToLong(PartitionStatistics::outOfLineBytes).sum()),
        ByteSize.format(indexMemoryBytes),
        indexBitsPerKey,
        partitionCount,
        partitions.stream().filter(partition -> partition.keyAlphabetSize() > 0).count(),
        formatValueCoding(),
        formatPatches());
  }

  private String formatValueCoding() {
    int dictionaryBytes = partitions.getFirst().dictionaryBytes();
    return dictionaryBytes > 0
        ? "values compressed with a dictionary of " + ByteSize.format(dictionaryBytes)
        : "packed values: "
            + partitions.stream().filter(partition -> partition.valueAlphabetSize() > 0).count();
  }

  private String formatPatches() {
    long patchCount = partitions.stream().filter(partition -> partition.patchBytes() > 0).count();
    return patchCount == 0
        ? "none"
        : patchCount
            + " against build "
            + baseBuildId
            + ", which save "
            + BuildSummary.formatSavings(savedBytes, sizeBytes);
  }

  private static double computeRatio(long numerator, long denominator) {
    return denominator == 0 ? 0 : (double) numerator / denominator;
  }
}

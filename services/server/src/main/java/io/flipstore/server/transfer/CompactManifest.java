package io.flipstore.server.transfer;

import io.flipstore.format.InputStatistics;
import io.flipstore.format.Manifest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A manifest as a server keeps it. Decoded, the columns of a wide table would take megabytes. */
final class CompactManifest {
  /** Has no value columns and no statistics. */
  final Manifest layout;

  private final byte[] compressedContent;

  CompactManifest(Manifest manifest, byte[] content) throws IOException {
    layout =
        new Manifest(
            manifest.formatVersion(),
            manifest.table(),
            manifest.buildId(),
            manifest.hashSeed(),
            manifest.createdAt(),
            manifest.keyColumn(),
            List.of(),
            manifest.partitions(),
            InputStatistics.NONE,
            manifest.baseBuildId());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new DeflaterOutputStream(bytes)) {
      output.write(content);
    }
    compressedContent = bytes.toByteArray();
  }

  /** Returns the bytes of the manifest's file. */
  byte[] getContent() throws IOException {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressedContent))) {
      return input.readAllBytes();
    }
  }
}
